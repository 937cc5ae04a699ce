"""Selects and reads the releases of the next version: everything new, or what a dry run used."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.mirror_reader import read_mirrors
from egressgate.aggregator.session import Session
from egressgate.aggregator.version_attempt import Attempt
from egressgate.errors import InputError, RefusedError, UnavailableError
from egressgate.ledger.roster import TreeHead
from egressgate.lineage.releases import Release
from egressgate.lineage.version_builder import MergeInput
from egressgate.privacy.plan import Plan


async def read_new_releases(session: Session, attempt: Attempt, max_input_bytes: int) -> MergeInput:
    """Read every mirror up to its head, and record in `attempt` the sites that are deferred or unchecked."""
    reads = _create_reads(attempt)
    witnesses = session.create_witness_reader(attempt.history)
    plans = await read_mirrors(
        session.http, reads.values(), session.shard_timeout_seconds, max_input_bytes, witnesses
    )
    errors = [read.error for read in reads.values() if isinstance(read.error, UnavailableError | InputError)]
    if errors and not any(read.releases and read.releases.releases for read in reads.values()):
        raise errors[0]  # An empty version would only use up the label.
    for cursor in attempt.cursors:
        if (read := reads.get(cursor.slot)) is None or read.releases is None:
            attempt.deferred_sites[cursor.site] = str(read.error) if read else "the registry has no enrolment"
        elif read.witnessed is None:
            attempt.unchecked_sites.append(cursor.site)
    return _build_input(attempt, reads, reads, plans)


async def read_pinned_releases(
    session: Session, attempt: Attempt, heads: Mapping[int, tuple[TreeHead, ...]], max_input_bytes: int
) -> tuple[MergeInput, list[SiteRead]]:
    """Read each slot in `heads` up to those heads. Also return a read of the entries after them."""
    reads = {slot: read for slot, read in _create_reads(attempt).items() if slot in heads}
    if missing_slots := heads.keys() - reads.keys():
        raise InputError(f"the dry run used slot {min(missing_slots)}, which the registry does not list")
    for slot, read in reads.items():
        read.heads = [(head.size, bytes.fromhex(head.root)) for head in heads[slot]]
        if len(read.heads) < len(read.cursors):
            raise InputError(f"the dry run omits a generation of {read.enrolment.site}")
    timeout_seconds = session.shard_timeout_seconds
    plans = await read_mirrors(session.http, reads.values(), timeout_seconds, max_input_bytes)
    _raise_first_error(reads.values())
    later_reads = {
        slot: SiteRead(slot, read.enrolment, list(read.releases.frontiers), roster_head=read.roster_head)
        for slot, read in reads.items()
        if read.releases is not None
    }
    witnesses = session.create_witness_reader(attempt.history)
    await read_mirrors(session.http, later_reads.values(), timeout_seconds, max_input_bytes, witnesses)
    _raise_first_error(later_reads.values())
    attempt.unchecked_sites.extend(
        read.enrolment.site for read in later_reads.values() if read.witnessed is None
    )
    return _build_input(attempt, reads, later_reads, plans), list(later_reads.values())


def refuse_later_withdrawals(
    source: MergeInput, excluded: Collection[Release], later_reads: Iterable[SiteRead]
) -> None:
    for read in later_reads:
        for withdrawal in read.releases.withdrawals if read.releases else ():
            for release in source.sites[read.slot].releases:
                if release not in excluded and withdrawal.matches_release(release.window, release.query):
                    raise RefusedError(
                        f"since the dry run, {read.enrolment.site} has withdrawn {release.query} of "
                        f"{release.window}; run the dry run again"
                    )


def _create_reads(attempt: Attempt) -> dict[int, SiteRead]:
    return {
        cursor.slot: SiteRead(cursor.slot, enrolment, list(cursor.frontiers), roster_head=cursor.roster_head)
        for cursor in attempt.cursors
        if (enrolment := attempt.enrolments.get(cursor.slot)) is not None
    }


def _build_input(
    attempt: Attempt,
    reads: Mapping[int, SiteRead],
    head_reads: Mapping[int, SiteRead],
    plans: Mapping[str, Plan],
) -> MergeInput:
    """Take the releases from `reads`, and each site's newest roster from `head_reads`."""
    cursors = [
        replace(cursor, roster_head=head_reads[cursor.slot].roster_head)
        if cursor.slot in head_reads
        else cursor
        for cursor in attempt.cursors
    ]
    return MergeInput(cursors, {slot: read.releases for slot, read in reads.items() if read.releases}, plans)


def _raise_first_error(reads: Iterable[SiteRead]) -> None:
    for read in reads:
        if read.error is not None:
            raise read.error
