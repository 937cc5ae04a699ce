"""Finds out whether an unverified member's log is on a branch that its group has abandoned.

After a loss of most disks, a group continues from an older state and uses terms and indexes again. A backup
from before that loss can then have a higher term than the entries that replaced it, and win an election.
"""

import bisect
import contextlib
import random

import msgspec

from egressgate.errors import UnavailableError
from egressgate.raft.calls import CallChannel
from egressgate.raft.messages import REPAIR_REQUEST, CallKind
from egressgate.raft.replica import MemberState
from egressgate.storage.entries import EMPTY_LOG_POSITION, DamagedEntryError, EntryKind
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_BACKOFF_SECONDS

# A repair request for this digest asks for an `_EntryReport`.
REPORT_DIGEST = EMPTY_LOG_POSITION.digest


class _EntryReport(msgspec.Struct, frozen=True, array_like=True, tag="entry-report/1"):
    digest: bytes
    is_committed: bool  # False if the sender does not know.
    is_verified: bool = False


def encode_entry_report(replica: MemberState, index: int) -> bytes:
    """Describe this member's entry at `index`, or return nothing if it has no intact one."""
    with contextlib.suppress(DamagedEntryError):
        if 0 < index <= replica.log.last.log_index:
            digest = replica.log.get_position(index).digest
            report = _EntryReport(digest, _is_committed(replica, index), replica.is_verified)
            return msgspec.msgpack.encode(report)
    return b""


async def find_abandoned_index(replica: MemberState, calls: CallChannel) -> int | None:
    """Return the index at which this member's log leaves the committed entries of its group, if it does.

    Raises `UnavailableError` unless every included member answers.
    """
    needed_ids = replica.forced_incarnations or replica.get_membership().included_ids
    peer_ids = [
        key for key in replica.list_peer_ids() if key in needed_ids or await _is_answering(calls, key)
    ]
    index = await _find_majority_conflict(replica, calls, peer_ids)
    return index or await _find_verified_conflict(replica, calls, peer_ids)


async def _is_answering(calls: CallChannel, member_id: int) -> bool:
    with contextlib.suppress(UnavailableError):
        if calls.has_link(member_id):
            request = REPAIR_REQUEST.pack(0, REPORT_DIGEST)
            await calls.call_member(member_id, CallKind.REPAIR, request, MAX_BACKOFF_SECONDS, None)
            return True
    return False


async def _find_majority_conflict(
    replica: MemberState, calls: CallChannel, peer_ids: list[int]
) -> int | None:
    """Return the index at which a majority holds a committed entry that conflicts with this member's log.

    Only the first entry that a majority lacks is examined, which is where an abandoned branch starts.
    """
    log, majority = replica.log, replica.member_count // 2 + 1
    low_index, high_index = 0, log.last.log_index + 1
    index, reports = log.last.log_index, list[_EntryReport]()
    while low_index < index:
        replies = await fetch_reports(calls, peer_ids, index)
        holder_count = 1 + sum(log.contains_prefix(index, each.digest) for each in replies)
        if 1 + len(peer_ids) - holder_count >= majority:
            high_index, reports = index, replies
        else:
            low_index = index
        index = (low_index + high_index) // 2
    for report in reports:
        if report.is_committed and sum(each.digest == report.digest for each in reports) >= majority:
            has_conflict = high_index <= log.last.log_index and not log.contains_prefix(
                high_index, report.digest
            )
            return high_index if has_conflict else None
    return None


async def _find_verified_conflict(
    replica: MemberState, calls: CallChannel, peer_ids: list[int]
) -> int | None:
    """Return the first index that no verified member shares, if one has committed another entry there.

    A group that has lost most disks needs all included members, so a verified member is on its branch.
    """
    log = replica.log
    low_index, high_index = 0, log.last.log_index + 1
    index, committed_digests = 1, list[bytes]()  # Without a verified member, one round ends the search.
    while low_index < index < high_index:
        replies = await fetch_reports(calls, peer_ids, index)
        reports = [each for each in replies if each.is_verified]
        if any(log.contains_prefix(index, each.digest) for each in reports):
            low_index = index
        else:
            high_index, committed_digests = index, [each.digest for each in reports if each.is_committed]
        index = (low_index + high_index) // 2
    has_conflict = any(not log.contains_prefix(high_index, digest) for digest in committed_digests)
    return high_index if has_conflict and high_index <= log.last.log_index else None


async def fetch_reports(calls: CallChannel, member_ids: list[int], index: int) -> list[_EntryReport]:
    request = REPAIR_REQUEST.pack(index, REPORT_DIGEST)

    async def request_report(attempt: Attempt[int]) -> bytes:
        return await calls.call_member(
            attempt.target, CallKind.REPAIR, request, attempt.timeout_seconds, None
        )

    peers = [Candidate(member_id) for member_id in member_ids]
    answers = await run_call(
        CallHistory(random.Random(index)),
        peers,
        request_report,
        CALL_TIMEOUT_SECONDS,
        needed_count=len(peers),
    )
    if len(answers.replies) < len(peers):
        raise UnavailableError(f"not every member reported its entry {index}: {answers.describe_errors()}")
    return [msgspec.msgpack.decode(reply, type=_EntryReport) for reply in answers.replies.values() if reply]


def _is_committed(replica: MemberState, index: int) -> bool:
    """A reboot can lose the commit index. But a leader appends no record before its first entry commits."""
    if index <= replica.commit_index:
        return True
    log = replica.log
    next_index = bisect.bisect_right(
        range(log.last.log_index + 1),
        log.get_position(index - 1).term,
        lo=index,
        key=lambda each: log.get_position(each).term,
    )
    while next_index <= log.last.log_index:
        entries = log.get_entries(next_index, log.last.log_index)
        if any(entry.kind == EntryKind.APPLICATION for entry in entries):
            return True
        next_index += len(entries)
    return False
