"""Removes a site from the vendor's fleet, and optionally its payloads from every shard."""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from pathlib import Path

import msgspec

from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.site_services import confirm_unlisted_shards, fetch_site_services
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.mirror_heads import fetch_site_logs
from egressgate.aggregator.model_log_client import History
from egressgate.aggregator.registry import REBUILD_ADVICE
from egressgate.aggregator.removed_sites import send_to_shard
from egressgate.aggregator.session import Session, run_operation
from egressgate.aggregator.witness_reader import LogPosition, MirroredSite
from egressgate.api.site_removal import (
    READ_REMOVAL_STATUS,
    RemovalStatus,
    RemovalStatusRequest,
)
from egressgate.api.vendor import MirroredLog
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import (
    EgressGateError,
    NotFoundError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import MAX_FORMAT_2_LINK_COUNT, RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.ledger.site_removal import SiteRemoval, find_removal
from egressgate.owner.signer import SignatureNeededError, Signer
from egressgate.provision.vendor import load_vendor_record
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.note import parse_note
from egressgate.transport.config import load_config
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

MAX_REMOVAL_EPOCH = MAX_FORMAT_2_LINK_COUNT - 128  # The later links are reserved for changes of keys.
_POLL_INTERVAL_SECONDS = 0.1
_LOGGED_TEXT = "the removal is logged, and binds merges and pulls"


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
    editor = RosterEditor(config_file, timeout_seconds)
    signer, chain = editor.organisation.signer, editor.get_chain()
    if not is_logged:
        confirm_removal(removal := _select_signed_removal(signer, chain, origin, removal))

    def add_start(removal: SiteRemoval, timeout_seconds: float) -> SiteRemoval:
        # The mirror of a log before format 3 keeps growing, so a repeated command keeps the logged start.
        reads_log = not is_logged or removal.find_declined_start(origin) is None
        operation = functools.partial(_add_declined_start, origin, removal, reads_log)
        return run_operation(config_file, operation, timeout_seconds)

    def log_removal(removal: SiteRemoval) -> SiteRemoval:
        """Return the logged removal, which includes that of an earlier, interrupted command."""
        _require_free_epoch(editor.get_chain(), origin, removal)
        editor.add_annotations(removal.encode_annotations(origin), f"remove-site {site}")
        return removal.merge_removal(find_removal(editor.read_archived_chain(), origin))

    # 1. Log it. From here on it binds merges and pulls, and after a crash the next merge does step 3.
    #    A start would be outdated by the time that an offline key has signed it.
    if signer.find_key(chain.roster.owner_key) is not None:
        with contextlib.suppress(UnavailableError):  # A silent shard must not delay that.
            removal = add_start(removal, min(timeout_seconds, CALL_TIMEOUT_SECONDS))
    removal = log_removal(removal)
    # 2. The site may have released and a merge may have read since the start was read. Later payloads need
    #    not stay, so any start that was read from now on is final.
    try:
        final_removal = add_start(removal, timeout_seconds)
    except UnavailableError as error:
        raise _build_unfinished_error([str(error)]) from error
    if final_removal != removal:
        try:
            removal = log_removal(_select_signed_removal(signer, editor.get_chain(), origin, final_removal))
        except SignatureNeededError as error:
            error.args = (
                f"{_LOGGED_TEXT}. A second roster makes the shards decline later payloads: {error}",
            )
            raise
    # 3. Every shard stores it, because any may be a former one.
    enforce = functools.partial(_enforce_removal, config_file, editor.read_archived_chain(), origin, removal)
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
        origin = await _find_dropped_origin(session, site, erases_payloads)
    version_count = len((await session.model_log_client.fetch_history()).versions)
    chain = await session.model_log_client.fetch_chain()
    logged = find_removal(chain, origin)
    removal = SiteRemoval(version_count, erases_payloads).merge_removal(logged)
    _require_free_epoch(chain, origin, removal)
    return origin, removal, removal == logged


async def _find_dropped_origin(session: Session, site: str, erases_payloads: bool) -> str:
    """Return the origin of a `site` that only the last version lists, as after `--drop-unregistered`."""
    client = session.model_log_client
    versions = (await client.fetch_history()).versions
    usages = (await client.fetch_usage(versions[-1])).sites if versions else ()
    origins = [usage.origin for usage in usages if usage.site == site]
    description = f"the registry has no site {site!r}; if it is enrolled, {REBUILD_ADVICE}"
    if not origins or site in (locations := await locate_sites(session)).unregistered_sites:
        raise NotFoundError(description)
    if not erases_payloads:  # The declined start needs the enrolment, as does any use of the payloads.
        raise NotFoundError(f"{description}. If `vendor rotate-key` has dropped it, pass --erase")
    if errors := locations.shard_errors:  # That shard may have a later enrolment with this name.
        raise errors[min(errors)]
    return origins[-1]


def _require_free_epoch(chain: RosterChain, origin: str, removal: SiteRemoval) -> None:
    if removal != find_removal(chain, origin) and len(chain.notes) > MAX_REMOVAL_EPOCH:
        raise RefusedError(
            f"the model log has {len(chain.notes)} of its {MAX_FORMAT_2_LINK_COUNT} rosters, and the rest "
            "are reserved for changes of keys; pass --exclude-site to each merge"
        )


def _select_signed_removal(
    signer: Signer, chain: RosterChain, origin: str, removal: SiteRemoval
) -> SiteRemoval:
    """Return `removal`, or that of an earlier run whose roster has a detached signature and extends `chain`.

    Otherwise each release or merge during the signing would call for another signature.
    """

    def describe_step(each: SiteRemoval) -> tuple[bool, bool]:
        return each.erases_payloads, bool(each.masked_starts)

    for note in signer.list_signed_rosters(chain.roster.owner_key):
        with contextlib.suppress(VerificationError):
            signed = find_removal(verify_chain((*chain.notes, note)), origin)
            if (
                signed
                and signed != find_removal(chain, origin)
                and describe_step(signed) == describe_step(removal)
            ):
                return signed
    return removal


async def _add_declined_start(
    origin: str, removal: SiteRemoval, reads_log: bool, session: Session
) -> SiteRemoval:
    """Return `removal` with a start after each release that a version has read.

    With `reads_log`, it also follows each release that a shard holds or may have held.
    """
    if removal.erases_payloads:
        return removal
    client = session.model_log_client
    history = await client.fetch_history()
    starts = await _fetch_log_ends(session, origin, history) if reads_log else [(0, 0)]
    for version in history.versions[-1:]:
        usages = (each for each in (await client.fetch_usage(version)).sites if each.origin == origin)
        starts += [(len(each.ranges) - 1, each.ranges[-1].end) for each in usages if each.ranges]
    return removal.raise_declined_start(origin, max(starts))


async def _fetch_log_ends(session: Session, origin: str, history: History) -> list[tuple[int, int]]:
    """Return where the payloads of each mirror end, and where the witnessed log does if it is longer.

    A restored or emptied shard lacks payloads for which it gave receipts, until the gate refills it.
    """
    enrolment = next(each for each in session.load_enrolments().values() if each.origin == origin)
    ends, site = [(0, 0)], MirroredSite(enrolment, LogPosition(), None)
    for log in await _fetch_mirrored_logs(session, origin):
        checkpoint, roster = (
            parse_checkpoint(parse_note(log.checkpoint).text),
            verify_chain(log.roster_notes).roster,
        )
        ends.append(
            (roster.generation, checkpoint.size if log.declined_start is None else log.declined_start)
        )
        if (position := LogPosition(roster.generation, checkpoint.size)) > site.position:
            site = MirroredSite(enrolment, position, roster, checkpoint.root)
    witnesses = session.create_witness_reader(history)
    (verdict,) = await witnesses.fetch_verdicts([site])
    positions = [verdict.position]
    if (witnessed_roster := witnesses.newest_rosters.get(origin, site.roster)) != site.roster:
        (verdict,) = await witnesses.fetch_verdicts([site := site._replace(roster=witnessed_roster)])
        positions.append(verdict.position)
    if verdict.is_pending or (site.roster is None and verdict.silent_count > 1):  # Its quorums are unknown.
        raise UnavailableError(
            f"too few witnesses of {enrolment.site} have replied to show whether its mirror is behind"
        )
    return ends + [each for each in positions if each > site.position]


async def _fetch_mirrored_logs(session: Session, origin: str) -> list[MirroredLog]:
    """Return the site's logs on every shard that replies. Raise unless that includes its present shard."""
    logs: list[MirroredLog] = []
    failures: dict[str, str] = {}  # By the shard's key.

    async def read_shard(mirror: Mirror) -> None:
        client = ShardClient(session.http, mirror.urls)
        try:
            logs.extend((await fetch_site_logs(client, [origin], session.timeout_seconds)).logs)
        except EgressGateError as error:
            failures[mirror.key] = f"{mirror.shard} has not reported which payloads it holds: {error}"

    await asyncio.gather(*map(read_shard, session.config.shards if session.config else ()))
    if failures:
        # A former shard may have missed the move, of which the model log has its own copy.
        model_log = GroupClient(session.http, session.model_log_urls)
        reply = await model_log.call(READ_KNOWN_CHECKPOINTS, LogQuery(origin=origin), session.timeout_seconds)
        notes = max([reply.roster_notes, *(log.roster_notes for log in logs)], key=len)
        if not logs or verify_chain(notes).list_mirrors()[-1].key in failures:
            raise UnavailableError("; ".join(failures.values()))
    return logs


async def _enforce_removal(
    config_file: Path, chain: RosterChain, origin: str, removal: SiteRemoval, session: Session
) -> dict[str, int]:
    """Return the site's log format at each shard that has entries of it."""
    loop, request = asyncio.get_running_loop(), RemovalStatusRequest(origin=origin)
    config, log_formats = load_config(config_file, OperatorConfig), dict[str, int]()

    async def fetch_final_status(mirror: Mirror, timeout_seconds: float) -> RemovalStatus:
        client, deadline = ShardClient(session.http, mirror.urls), loop.time() + timeout_seconds
        while True:
            status = await client.call(READ_REMOVAL_STATUS, request, timeout_seconds)
            if status.is_erased or not removal.erases_payloads:
                return status
            if loop.time() >= deadline:
                raise UnavailableError("it is still removing the payloads")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def confirm_shard(mirror: Mirror, timeout_seconds: float) -> list[str]:
        if (failure := await send_to_shard(session, chain, mirror, timeout_seconds)) is not None:
            return [failure]
        try:
            if (log_format := (await fetch_final_status(mirror, timeout_seconds)).log_format) is not None:
                log_formats[mirror.shard] = log_format
        except UnavailableError as error:
            return [f"{mirror.shard} has not confirmed it: {error}"]
        return []

    async def confirm_logged_shards() -> list[str]:
        services = await fetch_site_services(config_file, session.timeout_seconds, session)
        origins = services.enrolments.keys() & {origin}  # No service lists a dropped site.
        return await confirm_unlisted_shards(session, services, origins, origins, confirm_shard)

    calls = [confirm_shard(mirror, session.timeout_seconds) for mirror in config.shards]
    if failures := [
        failure for each in await asyncio.gather(*calls, confirm_logged_shards()) for failure in each
    ]:
        raise _build_unfinished_error(failures)
    return dict(sorted(log_formats.items()))


def _build_unfinished_error(failures: list[str]) -> UnavailableError:
    return UnavailableError(f"{_LOGGED_TEXT}, but {'; '.join(failures)}. Repeat the command")
