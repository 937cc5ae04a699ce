"""The operator's rollout of a candidate, and its decision. Each operation is safe to repeat."""

from collections.abc import Collection, Iterable

from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.results import VersionResult, VersionSummary, summarize_version
from egressgate.aggregator.session import Session
from egressgate.aggregator.versions import add_revert
from egressgate.api.candidates import CHANGE_CANDIDATE, READ_ROLLOUT, CandidateChange
from egressgate.api.log import Empty
from egressgate.errors import InputError, NotFoundError
from egressgate.lineage.candidates import VersionState


async def roll_out_candidate(session: Session, version: int, sites: Iterable[str]) -> list[str]:
    """Make the candidate `version` the default of exactly `sites`, and return their sorted names."""
    if isinstance(sites, str):
        raise InputError(f"sites must be a collection of site names, not the string {sites!r:.80}")
    names = set(sites)
    async with session.limit_duration("the rollout"):
        enrolments = session.load_enrolments()
        removed_sites = select_removed_sites(
            await session.model_log_client.fetch_chain(), enrolments.values()
        )
        known_sites = {enrolment.site for enrolment in enrolments.values()} - removed_sites
        if unknown_names := sorted(f"{name!r:.80}" for name in names - known_sites):
            raise NotFoundError(
                f"the rollout is unchanged: no site is enrolled as {', '.join(unknown_names)}"
            )
        slots = [slot for slot, enrolment in enrolments.items() if enrolment.site in names]
        await _change_candidate(session, version, "candidate", slots)
    return sorted(names)


async def fetch_rollout(session: Session) -> list[str]:
    """Return the names of the sites whose default is the undecided candidate."""
    slots, enrolments = (
        (await session.model_log_client.call_leader(READ_ROLLOUT, Empty())).slots,
        session.load_enrolments(),
    )
    return sorted({enrolments[slot].site if slot in enrolments else f"slot {slot}" for slot in slots})


async def promote_candidate(session: Session, version: int) -> VersionSummary:
    """Make the candidate `version` every site's default."""
    async with session.limit_duration("the promotion"):
        return await _change_candidate(session, version, "stable")


async def reject_candidate(session: Session, version: int) -> VersionResult:
    """End the rollout of the candidate `version`, and return the revert to its parent that this adds."""
    async with session.limit_duration("the rejection"):
        rejected = await _change_candidate(session, version, "rejected")
    label = f"reject-{version}-{rejected.manifest_sha256[:8]}"  # No earlier version can have taken it.
    return await add_revert(session, label, rejected.parent_version, "rejection")


async def _change_candidate(
    session: Session, version: int, state: VersionState, slots: Collection[int] = ()
) -> VersionSummary:
    logged = (await session.model_log_client.fetch_history()).get_version(version)
    change = CandidateChange(manifest_sha256=logged.entry.manifest_sha256, state=state, slots=tuple(slots))
    await session.model_log_client.call_leader(CHANGE_CANDIDATE, change)
    return summarize_version(logged, state)
