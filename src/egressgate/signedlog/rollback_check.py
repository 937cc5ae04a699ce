"""Detects a log that has lost acknowledged entries, from what the witnesses and the mirror hold.

Raft cannot detect that most of its disks were restored or emptied. The witnesses can, because every
acknowledged checkpoint reached a quorum of them. So can the mirror (`mirror_check`), even if the witnesses
were restored too. The check signs no checkpoint.
"""

import contextlib
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from typing import Any

from egressgate.api.witness import LogReport
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.abandoned_branches import (
    find_fork_epoch,
    intersects_every_quorum,
    is_abandoned,
)
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Roster, Witness
from egressgate.node.waiting import Spawn
from egressgate.signedlog.outbound import Outbound, WitnessAttempt
from egressgate.signedlog.store import LogStore
from egressgate.signedlog.view import LogView
from egressgate.signedlog.witness_signing import describe_status, read_conflict_size
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import Note, parse_note, verify_signatures
from egressgate.transport.timing import ROLLBACK_STRAGGLER_SECONDS

# One witness may be faulty, so this many must claim a larger tree before a claim without a proof counts.
MIN_CLAIM_COUNT = 2
MIRROR_SOURCE = "the mirror"
SHARD_SOURCE = "the shard"  # Its report has the rosters that a shard stores. The shard's name may follow.
ARCHIVE_SOURCE = "the owner's archive"
# Its report has a checkpoint that the owner has read in the archive, the auditor's state or a witness.
EVIDENCE_SOURCE = "the owner's archive, the auditor's state or a rebooted witness"
KEY_DIRECTORY_SOURCE = "key_directory"  # Its report has a chain whose last handover nobody can sign.


@dataclass(frozen=True, slots=True)
class Report:
    """What one witness, or the mirror, holds."""

    source: str
    chain: RosterChain
    checkpoint: Checkpoint | None
    claimed_size: int = 0  # From a standard witness, which proves nothing.
    is_mandatory: bool = False  # Its claim alone denies every quorum.
    time_seconds: int | None = None  # The witness's clock when it replied.
    witness_key: VerifierKey | None = None  # None for other sources, and for a standard witness.
    note: Note | None = None  # Of `checkpoint`, from a witness.
    claimed_generation: int | None = None  # Of `claimed_size`, if `chain` may lack it.
    describe_veto: Callable[[], str | None] | None = None  # If set, it replaces `describe_difference`.

    @property
    def generation(self) -> int:
        """Of `checkpoint` or `claimed_size`, or else of the newest roster."""
        if self.claimed_generation is not None:
            return self.claimed_generation
        origin = self.checkpoint.origin if self.checkpoint else self.chain.roster.origin
        return next(roster.generation for roster in self.chain.rosters if roster.origin == origin)


@dataclass(frozen=True, slots=True)
class Rollback:
    reason: str
    reports: list[Report]


async def collect_reports(
    store: LogStore[Any],
    outbound: Outbound,
    spawn: Spawn,
    claimed_sizes: Mapping[str, int],
    *,
    waits_for_stragglers: bool,
) -> tuple[list[Report], str | None]:
    """Return the witnesses' reports, and why they form no quorum, if they do not.

    `claimed_sizes` has, by witness key, the size with which each last refused a checkpoint.
    """
    state = store.state
    received: dict[VerifierKey, Report] = {}

    async def request_report(witness: Witness, attempt: WitnessAttempt) -> None:
        report = await fetch_own_report(witness, attempt, store, outbound, claimed_sizes)
        received[parse_verifier_key(witness.key)] = report
        if report.claimed_size > store.state.size:
            raise UnavailableError(f"it claims size {report.claimed_size}, beyond this log")

    def has_quorum() -> bool:
        keys = [key for key, report in received.items() if report.claimed_size <= store.state.size]
        return all(roster.has_witness_quorum(keys) for roster in state.list_active_rosters())

    straggler_seconds = ROLLBACK_STRAGGLER_SECONDS if waits_for_stragglers else None
    answers = await outbound.call_witnesses(
        state.list_active_rosters(),
        request_report,
        has_quorum,
        spawn,
        operation="report",
        straggler_seconds=straggler_seconds,
    )
    failure = f"no witness quorum reported its checkpoint: {answers.describe_errors()}"
    return list(received.values()), None if has_quorum() else failure


async def collect_chain_reports(
    store: LogStore[Any], outbound: Outbound, chain: RosterChain, probe_note: Note | None
) -> tuple[list[Report], str | None]:
    """Like `collect_reports`, for the newest generation and witnesses of `chain`, which the log may lack.

    A standard witness has no query, so it is offered `probe_note`, a checkpoint of that generation, or else
    that of the genesis entry.
    """
    keys: set[VerifierKey] = set()
    reports: list[Report] = []
    own_chain = store.state.chain
    lost_epoch = chain.roster.epoch if chain.roster.epoch > own_chain.roster.epoch else None

    async def request_report(witness: Witness, attempt: WitnessAttempt) -> None:
        if not witness.is_standard:
            reports.append(await _fetch_report(witness, attempt, store, outbound, chain))
        else:
            size = await _fetch_claimed_size(witness, attempt, outbound, chain, probe_note, lost_epoch)
            report = Report(f"witness {witness.url}", own_chain, None, size, witness.is_mandatory)
            reports.append(replace(report, claimed_generation=chain.roster.generation))
        keys.add(parse_verifier_key(witness.key))

    def has_quorum() -> bool:
        return chain.roster.has_witness_quorum(keys)

    answers = await outbound.call_witnesses(
        chain.rosters[min(own_chain.roster.epoch, chain.roster.epoch) :],
        request_report,
        has_quorum,
        None,  # The owner's request can outlive the leader's tasks.
        operation="report",
        straggler_seconds=ROLLBACK_STRAGGLER_SECONDS,
    )
    # One faulty witness with revoked keys must not cause a successor.
    revoked_keys = {
        report.witness_key
        for report in reports
        if report.note is not None and find_own_checkpoint(store, report.chain, report.note) is None
    }
    if not intersects_every_quorum(chain.roster, revoked_keys):
        reports = [report for report in reports if report.witness_key not in revoked_keys]
        keys.difference_update(revoked_keys)
    return reports, None if has_quorum() else answers.describe_errors()


def find_rollback(store: LogStore[Any], reports: list[Report]) -> Rollback | None:
    """Return None if `reports` show only prefixes of the log.

    A deposed leader is behind too, so the caller confirms its leadership after the reports have arrived.
    """
    state, reports = store.state, drop_stale_reports(store, reports)
    findings = [
        f"{report.source} holds {difference}"
        for report in reports
        if (difference := describe_difference(report, store)) is not None
    ]
    if find_claimed_size(reports, store.generation) > state.size:
        claimed_sizes = [report.claimed_size for report in reports if report.claimed_size > state.size]
        findings.append(
            f"{len(claimed_sizes)} standard witnesses report a size of {min(claimed_sizes)} or more, "
            f"while this log has {state.size} entries"
        )
    if not findings:
        return None
    reason = (
        f"the log is halted: {findings[0]}, so most replicas have lost data or were restored from a backup; "
        f"{describe_recovery(state.chain)}"
    )
    return Rollback(reason, reports)


def find_claimed_size(reports: list[Report], generation: int) -> int:
    """Return the largest size that a mandatory standard witness, or `MIN_CLAIM_COUNT` others, reach."""
    reports = [report for report in reports if report.generation == generation]
    sizes = sorted((report.claimed_size for report in reports), reverse=True)
    mandatory_sizes = [report.claimed_size for report in reports if report.is_mandatory]
    return max(sizes[MIN_CLAIM_COUNT - 1 :] + mandatory_sizes, default=0)


def describe_recovery(chain: RosterChain) -> str:
    if chain.enrolment.is_model_log:
        return "the operator must run `egressgate model recover`"
    return "the owner must run `egressgate gate recover`"


def describe_difference(report: Report, store: LogView[Any]) -> str | None:
    """Return what `report` proves and the log lacks, or None."""
    state, checkpoint = store.state, report.checkpoint
    if report.describe_veto is not None:
        return report.describe_veto()
    if report.source == KEY_DIRECTORY_SOURCE:
        is_pending = state.outgoing_epoch is not None and state.roster_notes == report.chain.notes
        return f"too few keys for the handover from roster {state.outgoing_epoch}" if is_pending else None
    # The mirror holds only the rosters under its checkpoint. Its report has the chain of the request.
    is_chain_proven = (
        report.source not in (MIRROR_SOURCE, EVIDENCE_SOURCE) or report.generation > store.generation
    )
    if is_chain_proven and state.roster_notes[: len(report.chain.notes)] != report.chain.notes:
        return f"roster epoch {report.chain.roster.epoch}, which this log lacks"
    if checkpoint is None or checkpoint.origin != state.chain.roster.origin:
        return None
    if checkpoint.size > state.size:
        return f"a checkpoint of size {checkpoint.size}, while this log has {state.size} entries"
    if checkpoint != store.build_checkpoint(checkpoint.size):
        return f"a different tree of size {checkpoint.size}"
    return None


def list_unlisted_reports(chain: RosterChain, reports: list[Report]) -> list[Report]:
    """Return the reports that contain `chain`, from witnesses that no roster of `chain` lists."""
    listed_keys = {key for roster in chain.rosters for key in roster.list_witness_keys()}
    return [
        report
        for report in reports
        if report.witness_key not in {None, *listed_keys} and chain.notes[-1] in report.chain.notes
    ]


def drop_stale_reports(store: LogStore[Any], reports: list[Report]) -> list[Report]:
    """Return `reports` without those of a superseded branch, or of a minority with an abandoned one."""
    reports = [report for report in reports if not store.state.chain.supersedes_branch(report.chain)]
    differing = [report for report in reports if describe_difference(report, store) is not None]
    if not differing:
        return reports
    chain, witnessed = store.get_witnessed_chain(), store.head.checkpoint
    # An override, whether lost or not yet witnessed, can name other witnesses.
    later_chains = [each.chain for each in differing if each.chain.notes[: len(chain.notes)] == chain.notes]
    keys = [report.witness_key for report in differing]
    if any(intersects_every_quorum(each.roster, keys) for each in (chain, store.state.chain, *later_chains)):
        return reports
    # A roster change offers its new witnesses only a checkpoint that a quorum has cosigned.
    if (
        len({each.witness_key for each in list_unlisted_reports(store.state.chain, differing)})
        >= MIN_CLAIM_COUNT
    ):
        return reports

    def is_stale(report: Report) -> bool:
        # A successor has fixed every roster before it, even if no checkpoint is comparable.
        has_fork = find_fork_epoch(store.state.roster_notes, report.chain.notes) is not None
        is_replaced = has_fork and store.generation > 0
        if report.witness_key is None or report not in differing:
            return is_replaced and report.source == ARCHIVE_SOURCE and report.checkpoint is None
        if witnessed is None or (report.checkpoint is not None and report.generation != store.generation):
            return is_replaced
        note = parse_note(witnessed.note)
        return is_abandoned(chain, note, store.has_prefix, report.witness_key, report.chain, report.note)

    return [report for report in reports if not is_stale(report)]


def is_overtaken(report: Report, reports: list[Report]) -> bool:
    """Return whether a member of every quorum cosigned as large a tree without the last roster of `report`.

    An emptied log has no checkpoint of its own by which to recognise an abandoned roster.
    """
    holder_keys = [each.witness_key for each in reports if report.chain.notes[-1] in each.chain.notes]
    rosters = report.chain.rosters[-2:]  # Its handover needs the quorums of both.
    if report.witness_key is None or any(intersects_every_quorum(each, holder_keys) for each in rosters):
        return False
    position = (report.generation, report.checkpoint.size if report.checkpoint else 0)
    others = [
        each
        for each in reports
        if each.checkpoint is not None
        and (each.generation, each.checkpoint.size) >= position
        and report.chain.notes[-1] not in each.chain.notes
    ]
    keys = [each.witness_key for each in others]
    is_successor = report.chain.roster.generation > report.generation  # Its entries have another origin.
    return bool(others) and not is_successor and intersects_every_quorum(others[0].chain.roster, keys)


def find_own_checkpoint(store: LogStore[Any], chain: RosterChain, note: Note) -> Checkpoint | None:
    """Return the checkpoint if a replica majority signed it under the roster in force at its size, or later.

    Revoked keys therefore cannot halt the log, even with the help of a witness or of the shard.
    """
    checkpoint, enrolment = parse_checkpoint(note.text), chain.enrolment
    has_ended = checkpoint.origin in map(enrolment.format_origin, range(store.generation))
    first_epoch = 0 if has_ended else store.find_epoch(checkpoint.size)
    if store.state.outgoing_epoch is not None:
        first_epoch = min(first_epoch, store.state.outgoing_epoch)
    # A restored witness can adopt a checkpoint without the log's newest roster.
    rosters = (*chain.rosters[first_epoch:], *store.state.chain.rosters[first_epoch:])
    return _find_signed_checkpoint(rosters, note)


def _find_signed_checkpoint(rosters: Iterable[Roster], note: Note) -> Checkpoint | None:
    for roster in rosters:
        with contextlib.suppress(VerificationError):
            return roster.verify_replica_signatures(note)
    return None


async def _fetch_report(
    witness: Witness,
    attempt: WitnessAttempt,
    store: LogStore[Any],
    outbound: Outbound,
    surveyed: RosterChain | None = None,
) -> Report:
    own_chain, source = store.state.chain, f"witness {witness.url}"
    roster = surveyed.roster if surveyed else None
    reply = await outbound.fetch_report(attempt, witness, roster, chain=surveyed)
    if roster is not None and roster.generation and not reply.roster_notes:  # It may hold another branch.
        first_reply = await outbound.fetch_report(attempt, witness, own_chain.rosters[0], chain=surveyed)
        reply = LogReport(roster_notes=first_reply.roster_notes, checkpoint=None)
    chain = (
        verify_chain(reply.roster_notes).verify_anchor(own_chain.anchor) if reply.roster_notes else own_chain
    )
    key = parse_verifier_key(witness.key)
    if reply.checkpoint is None:
        return Report(source, chain, None, witness_key=key)
    note = parse_note(reply.checkpoint)
    checkpoint = find_own_checkpoint(store, chain, note)
    # Only a recovery names `roster`. Restored witnesses may have followed a branch with revoked keys.
    if checkpoint is None and roster is not None:
        checkpoint = _find_signed_checkpoint(chain.rosters, note)
    if checkpoint is None:
        raise UnavailableError("it reported a checkpoint that no replica majority signed")
    time_seconds = verify_signatures(note, [key]).get(key)
    return Report(source, chain, checkpoint, time_seconds=time_seconds, witness_key=key, note=note)


async def fetch_own_report(
    witness: Witness,
    attempt: WitnessAttempt,
    store: LogStore[Any],
    outbound: Outbound,
    claimed_sizes: Mapping[str, int],
) -> Report:
    """A standard witness is offered the last witnessed checkpoint, because C2SP has no authenticated query.

    That reveals only a size. A witness that holds another tree will refuse to cosign, which stops releases.
    A log that is emptied, or has just changed its keys, learns the size when its next checkpoint is refused.
    """
    if not witness.is_standard:
        return await _fetch_report(witness, attempt, store, outbound)
    size = claimed_sizes.get(witness.key, 0)
    if (stored := store.head.checkpoint) is not None and has_current_signatures(store, stored.note):
        size = await _fetch_claimed_size(
            witness, attempt, outbound, store.state.chain, parse_note(stored.note)
        )
    return Report(f"witness {witness.url}", store.state.chain, None, size, witness.is_mandatory)


async def _fetch_claimed_size(
    witness: Witness,
    attempt: WitnessAttempt,
    outbound: Outbound,
    chain: RosterChain,
    note: Note | None,
    lost_epoch: int | None = None,
) -> int:
    """The old size is that of `note`, so the witness cosigns no tree that it did not hold already."""
    if note is None:
        note_size, response = 1, await outbound.send_genesis_checkpoint(attempt, chain)
    else:
        note_size = parse_checkpoint(note.text).size
        response = await outbound.send_checkpoint(attempt, note, note_size, [], lost_epoch)
    if (size := note_size if response.status == 200 else read_conflict_size(response)) is None:
        raise UnavailableError(describe_status(witness, response, chain.roster.log_key))
    return size


def has_current_signatures(store: LogStore[Any], note_bytes: bytes) -> bool:
    try:
        store.state.chain.roster.verify_replica_signatures(parse_note(note_bytes))
    except VerificationError:
        return False
    return True
