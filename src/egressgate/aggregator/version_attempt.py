"""Adds one version to the model log: atomically, and idempotently by label."""

import asyncio
import contextlib
import re
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import asdict, replace

from egressgate.aggregator.deferrals import DeferralError
from egressgate.aggregator.fleet import list_older_sites
from egressgate.aggregator.merged_heads import report_merged_heads
from egressgate.aggregator.model_log_client import History
from egressgate.aggregator.registry import REBUILD_ADVICE
from egressgate.aggregator.results import VersionResult, summarize_version
from egressgate.aggregator.session import Session
from egressgate.aggregator.usage_evidence import collect_evidence
from egressgate.api.merge_state import MergeReport
from egressgate.errors import ConflictError, EgressGateError, InputError, UnavailableError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.revocation import compute_minimum_serials
from egressgate.ledger.roster import Enrolment
from egressgate.lineage.candidates import VersionRole, check_next_role
from egressgate.lineage.manifest import LABEL_PATTERN, Manifest, find_reverting_version
from egressgate.lineage.model_file import EMPTY_MODEL_FILES
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.usage import ExclusionReason
from egressgate.lineage.usage_claims import list_claims
from egressgate.lineage.version_builder import Parent
from egressgate.lineage.version_payload import (
    SALT_SEED_SIZE_BYTES,
    FleetUsage,
    ModelFiles,
    SiteUsage,
    VersionPayload,
)
from egressgate.transport.progress import progress_listener

# Another operator can take the next version number first, or a site can withdraw. Each attempt starts anew.
MAX_ATTEMPT_COUNT = 16


@dataclass(frozen=True, slots=True)
class VersionAttempt:
    history: History
    enrolments: Mapping[int, Enrolment]
    cursors: list[SiteUsage]
    salt_seed: bytes
    previous_sites: Sequence[SiteUsage] = ()  # Those of `cursors` that the previous version has.
    deferrals: dict[str, EgressGateError] = field(default_factory=dict)  # The cause, by site.
    unchecked_sites: list[str] = field(default_factory=list)
    shard_errors: list[str] = field(default_factory=list)  # Of the shards that did not list their sites.
    unreachable_shards: set[str] = field(default_factory=set)  # Those, and any that then failed every read.
    located_enrolments: dict[int, Enrolment] = field(default_factory=dict)  # As the shards have them.

    @property
    def version(self) -> int:
        return len(self.history.versions) + 1

    @property
    def deferred_sites(self) -> dict[str, str]:
        return {site: str(error) for site, error in self.deferrals.items()}


class BuiltVersion(NamedTuple):
    payload: VersionPayload
    report: MergeReport | None = None  # Only a merge has one.


async def add_version(
    session: Session,
    label: str,
    build_version: Callable[[VersionAttempt], Awaitable[BuiltVersion]],
    is_same_request: Callable[[LoggedVersion, FleetUsage, MergeReport | None], bool],
    role: VersionRole | None = None,
) -> VersionResult:
    check_label(label)
    client = session.model_log_client
    own_payload: VersionPayload | None = None
    own_report: MergeReport | None = None
    located_enrolments: Mapping[int, Enrolment] = {}
    unreachable_shards: set[str] = set()
    last_conflict = "the version was not listed"
    async with session.limit_duration(f"adding the version {label!r}"):
        for _ in range(MAX_ATTEMPT_COUNT):
            history = await client.fetch_history()
            if (logged := history.find_label(label)) is not None:
                break
            check_next_role(role, len(history.versions), history.get_state(len(history.versions)))
            own_payload = None  # The files of a rejected attempt would add to the peak memory.
            attempt = await start_attempt(session, history)
            located_enrolments, unreachable_shards = attempt.located_enrolments, attempt.unreachable_shards
            try:
                own_payload, own_report = await build_version(attempt)
            except DeferralError:
                # The sites may be waiting for the space that an expiry would free.
                await report_merged_heads(
                    session, attempt.previous_sites, unreachable_shards, located_enrolments
                )
                raise
            own_payload = replace(own_payload, role=role or UNSET)
            claims = list_claims(own_payload.sites, attempt.previous_sites)
            try:
                if own_report is not None:
                    await client.store_merge_report(own_report)
                evidence = await collect_evidence(session, claims, located_enrolments)
                # The model, records and cursors commit together. After a crash, the label finds them.
                await client.submit_version(own_payload, evidence)
            except ConflictError as error:
                last_conflict = str(error)
        else:
            raise UnavailableError(
                f"versions, withdrawals or shards changed during all {MAX_ATTEMPT_COUNT} attempts; "
                f"in the last, {last_conflict}"
            )
        await client.report_serials()
        if own_payload is not None and compute_digest(own_payload.manifest) == logged.entry.manifest_sha256:
            payload: FleetUsage = own_payload
        else:
            payload = await client.fetch_usage(logged)
        has_same_role = (
            payload is own_payload or ((await client.fetch_stored_version(logged)).role or None) == role
        )
        summary = summarize_version(logged, history.get_state(logged.entry.version))
        is_merge = summary.kind == "merge"
        report = (
            own_report if payload is own_payload or not is_merge else await client.fetch_merge_report(logged)
        )
    if not has_same_role or not is_same_request(logged, payload, report):
        raise ConflictError(f"version {logged.manifest.version} has the label {label!r} and other parameters")
    if payload is not own_payload:
        _refuse_revoked_label(history, client.history_chain, logged.manifest)
    if is_merge:
        await report_merged_heads(session, payload.sites, unreachable_shards, located_enrolments)
    return VersionResult(
        **asdict(summary),
        duplicate=payload is not own_payload,
        exclusion_counts=count_exclusions(payload),
        deferred_sites=report.deferred_sites if report else None if is_merge else {},
        unchecked_sites=report.unchecked_sites if report else None if is_merge else [],
        older_sites=await list_older_sites(session, summary.logged_at.date())
        if summary.state == "candidate"
        else [],
    )


def _refuse_revoked_label(history: History, chain: RosterChain | None, manifest: Manifest) -> None:
    """A leaked certificate can use a future label, whose merge would then succeed without a new version."""
    if chain is None or find_reverting_version(history.manifests, manifest.version) is None:
        return
    earlier_notes = chain.notes[: history.roster_counts[manifest.version - 1]]
    if compute_minimum_serials(earlier_notes) != compute_minimum_serials(chain.notes):
        raise ConflictError(
            f"version {manifest.version} has the label {manifest.label!r}, but it is reverted and precedes "
            "a revocation of the operator's certificate; use another label"
        )


async def start_attempt(session: Session, history: History) -> VersionAttempt:
    previous = await session.model_log_client.fetch_usage(history.versions[-1]) if history.versions else None
    enrolments = session.load_enrolments()
    cursors = {usage.slot: usage for usage in (previous.sites if previous else ())}
    for slot, enrolment in enrolments.items():
        cursor = cursors.setdefault(slot, SiteUsage(slot=slot, site=enrolment.site, origin=enrolment.origin))
        if cursor.origin != enrolment.origin:
            raise InputError(
                f"the registry gives slot {slot} to {enrolment.site}; it belongs to {cursor.origin}; "
                f"{REBUILD_ADVICE}"
            )
    return VersionAttempt(
        history,
        enrolments,
        [cursors[slot] for slot in sorted(cursors)],
        session.salt_source.randbytes(SALT_SEED_SIZE_BYTES),
        previous.sites if previous else (),
    )


@contextlib.asynccontextmanager
async def open_parent(session: Session, history: History, parent_version: int) -> AsyncIterator[Parent]:
    """Download the header of the parent's model, and then its files while the block runs."""
    client, parent = session.model_log_client, history.get_version(parent_version) if parent_version else None
    prefix = await client.fetch_model_prefix(parent) if parent else EMPTY_MODEL_FILES.model

    async def fetch_files() -> ModelFiles:
        progress_listener.set(None)  # For this task, whose line would alternate with that of the block.
        return await client.fetch_files(parent) if parent else EMPTY_MODEL_FILES

    download = asyncio.create_task(fetch_files())
    try:
        yield Parent(prefix, download)
    finally:
        download.cancel()
        await asyncio.gather(download, return_exceptions=True)


def check_label(label: str) -> None:
    if not re.match(LABEL_PATTERN, label) or not label.isprintable():
        raise InputError("label must have 1 to 128 printable characters")


def count_exclusions(payload: FleetUsage) -> dict[ExclusionReason, int]:
    ranges = (usage_range for usage in payload.sites for usage_range in usage.ranges)
    return dict(Counter(exclusion.reason for item in ranges for exclusion in item.exclusions))
