"""Removes a site from the vendor's fleet, and optionally its payloads from every shard."""

import asyncio
import functools
from collections.abc import Callable
from pathlib import Path

import msgspec

from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.registry import REBUILD_ADVICE
from egressgate.aggregator.removed_sites import send_removals
from egressgate.aggregator.session import Session, run_operation
from egressgate.api.log import Empty
from egressgate.api.site_removal import (
    CHECK_REMOVAL_SUPPORT,
    READ_REMOVAL_STATUS,
    RemovalStatus,
    RemovalStatusRequest,
)
from egressgate.errors import NotFoundError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.ledger.chain import MAX_FORMAT_2_LINK_COUNT, RosterChain
from egressgate.ledger.roster import Mirror
from egressgate.ledger.site_removal import SiteRemoval, find_removal
from egressgate.provision.vendor import load_vendor_record
from egressgate.transport.group_client import ShardClient

MAX_REMOVAL_EPOCH = MAX_FORMAT_2_LINK_COUNT - 128  # The later links are reserved for changes of keys.
_POLL_INTERVAL_SECONDS = 0.1


class RemovalResult(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    last_version: int  # The last model version that it may pull.
    log_format: int | None  # None if no shard has an entry of the site.
    is_erased: bool
    shards: list[str]  # Those that mirror it, or did.


def remove_site(
    config_file: Path,
    site: str,
    timeout_seconds: float,
    *,
    erases_payloads: bool = False,
    confirm_removal: Callable[[SiteRemoval], None] = lambda _: None,
) -> RemovalResult:
    """It is idempotent. `confirm_removal` precedes any change, and may raise."""
    load_vendor_record(config_file.parent)  # Names the cause if this is not the vendor's directory.
    prepare = functools.partial(_prepare_removal, site, erases_payloads)
    origin, removal, is_logged = run_operation(config_file, prepare, timeout_seconds)
    if not is_logged:
        confirm_removal(removal)
    # 1. Log it. From here on it binds merges and pulls, and after a crash the next merge does step 2.
    editor = RosterEditor(config_file, timeout_seconds)
    editor.add_annotations([removal.encode_annotation(origin)], f"remove-site {site}")
    # 2. Every shard stores it, because any may be a former one.
    enforce = functools.partial(_enforce_removal, editor.read_archived_chain(), origin, removal)
    log_formats = run_operation(config_file, enforce, timeout_seconds)
    return RemovalResult(
        site=site,
        last_version=removal.last_version,
        log_format=max(log_formats.values(), default=None),
        is_erased=removal.erases_payloads,
        shards=list(log_formats),
    )


async def _prepare_removal(
    site: str, erases_payloads: bool, session: Session
) -> tuple[str, SiteRemoval, bool]:
    """Return the site's origin, its removal, and whether the model log has that already."""
    origin = next((each.origin for each in session.load_enrolments().values() if each.site == site), None)
    if origin is None:
        raise NotFoundError(f"the registry has no site {site!r}; if it is enrolled, {REBUILD_ADVICE}")
    try:
        await session.model_log_client.call_leader(CHECK_REMOVAL_SUPPORT, Empty())
    except NotFoundError as error:
        raise UpgradeNeededError(
            "a removal needs every replica of the model log to be upgraded, and one is older than 0.5.0"
        ) from error
    version_count = len((await session.model_log_client.fetch_history()).versions)
    chain = await session.model_log_client.fetch_chain()
    logged = find_removal(chain, origin)
    removal = SiteRemoval(version_count, erases_payloads).merge_removal(logged)
    if removal != logged and len(chain.notes) > MAX_REMOVAL_EPOCH:
        raise RefusedError(
            f"the model log has {len(chain.notes)} of its {MAX_FORMAT_2_LINK_COUNT} rosters, and the rest "
            "are reserved for changes of keys; pass --exclude-site to each merge"
        )
    return origin, removal, removal == logged


async def _enforce_removal(
    chain: RosterChain, origin: str, removal: SiteRemoval, session: Session
) -> dict[str, int]:
    """Return the site's log format at each shard that has entries of it."""
    loop, request = asyncio.get_running_loop(), RemovalStatusRequest(origin=origin)
    deadline, log_formats = loop.time() + session.timeout_seconds, {}

    async def fetch_final_status(mirror: Mirror) -> RemovalStatus:
        client = ShardClient(session.http, mirror.urls)
        while True:
            status = await client.call(READ_REMOVAL_STATUS, request, session.timeout_seconds)
            if status.is_erased or not removal.erases_payloads:
                return status
            if loop.time() >= deadline:
                raise UnavailableError("it is still removing the payloads")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    failures = await send_removals(session, chain, session.timeout_seconds)
    for mirror in session.config.shards if session.config and not failures else ():
        try:
            if (log_format := (await fetch_final_status(mirror)).log_format) is not None:
                log_formats[mirror.shard] = log_format
        except UnavailableError as error:
            failures.append(f"{mirror.shard} has not confirmed it: {error}")
    if failures:
        raise UnavailableError(
            f"the removal is logged, and binds merges and pulls, but {'; '.join(failures)}. "
            "Repeat the command"
        )
    return log_formats
