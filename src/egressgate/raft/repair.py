"""Finding damaged entries, and replacing them in place with a peer's copy.

An entry is given up only when every other member has answered that it has no intact copy. So the group
survives damage on every member at once, provided that each entry is intact on one of them. An entry that
a disk cannot read may be intact, so it is never given up.
"""

import contextlib
import random

from egressgate.errors import FormatError, UnavailableError
from egressgate.raft.branch_check import REPORT_DIGEST, encode_entry_report
from egressgate.raft.calls import CallChannel
from egressgate.raft.messages import REPAIR_REQUEST, CallKind
from egressgate.raft.replica import MemberState
from egressgate.storage.entries import DamagedEntryError, EntryPosition, RaftEntry, decode_entry
from egressgate.storage.log_file import LogFile
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


class LogRepairer:
    def __init__(self, replica: MemberState, log_file: LogFile, calls: CallChannel) -> None:
        self._replica = replica
        self._log_file = log_file
        self._calls = calls
        self.repaired_count = 0
        calls.handlers[CallKind.REPAIR] = self._serve_entry

    def check_batch(self, first_index: int) -> int:
        """Verify one batch, or raise `DamagedEntryError`. Return the index of the next unchecked entry."""
        last_index = self._get_last_stored_index()
        if first_index > last_index:
            return first_index
        return first_index + len(self._log_file.read_entries(first_index, last_index))

    def check_recent_entries(self) -> None:
        index = self._log_file.find_recent_index()
        while index <= self._get_last_stored_index():
            index = self.check_batch(index)

    async def repair_entry(self, index: int) -> bool:
        """Return whether the entry at `index` needs no more repair, or `False` if it must be discarded.

        Raises `UnavailableError` if a later attempt may succeed, and `OSError` for an unreadable entry
        that no other member has.
        """
        if index > self._get_last_stored_index():
            return True
        try:
            target = self._log_file.find_repair_range(index)
        except DamagedEntryError:
            return False  # Both copies of its identity are damaged, so no peer's entry could be checked.
        entries = []
        for slot in target.slots:
            entry, failures = await self._fetch_first_copy(slot.position)
            if entry is None:
                break
            entries.append(entry)
        last = target.slots[-1].position
        if (
            last.log_index > self._get_last_stored_index()
            or self._log_file.read_position(last.log_index) != last
        ):
            return True  # A leader has replaced it meanwhile.
        if len(entries) == len(target.slots):
            await self._log_file.repair_range(target, entries)
            self.repaired_count += 1
            return True
        if failures:
            raise UnavailableError(f"no member supplied an intact copy of entry {index}: {failures}")
        # A damaged one never committed, or most members have lost it. In that case no verified majority
        # remains, and the next leader's rollback check halts the log.
        return self._log_file.is_entry_intact(index)

    def _get_last_stored_index(self) -> int:
        return min(self._replica.log.durable_index, self._log_file.last.log_index)

    async def _fetch_first_copy(self, position: EntryPosition) -> tuple[RaftEntry | None, str | None]:
        """Ask all peers at once. Return the first intact copy, and the errors so far, if there are any."""
        request = REPAIR_REQUEST.pack(position.log_index, position.digest)

        async def request_copy(attempt: Attempt[int]) -> RaftEntry | None:
            reply = await self._calls.call_member(
                attempt.target, CallKind.REPAIR, request, attempt.timeout_seconds, None
            )
            entry = decode_entry(reply) if reply else None
            if entry is not None and entry.position != position:
                raise FormatError(f"member {attempt.target} sent another entry than {position.log_index}")
            return entry

        peers = [Candidate(member_id) for member_id in self._replica.list_peer_ids()]
        answers = await run_call(
            CallHistory(random.Random(position.log_index)),
            peers,
            request_copy,
            CALL_TIMEOUT_SECONDS,
            needed_count=len(peers),
            is_enough=lambda answers: len(answers.replies) == len(peers) or any(answers.replies.values()),
        )
        copy = next(filter(None, answers.replies.values()), None)
        return copy, None if len(answers.replies) == len(peers) else answers.describe_errors()

    async def _serve_entry(self, _sender_id: int, request: bytes) -> bytes:
        """Return the requested entry, or nothing if this log is known to have no intact copy."""
        if len(request) != REPAIR_REQUEST.size:
            raise FormatError(f"a repair request has {len(request)} bytes, expected {REPAIR_REQUEST.size}")
        index, digest = REPAIR_REQUEST.unpack(request)
        if digest == REPORT_DIGEST:
            return encode_entry_report(self._replica, index)
        log = self._replica.log
        with contextlib.suppress(DamagedEntryError):
            if index and log.contains_prefix(index, digest):
                with contextlib.suppress(DamagedEntryError):
                    return log.get_entries(index, index)[0].encoded
                with contextlib.suppress(OSError):
                    if not self._log_file.is_entry_intact(index):
                        return b""
                raise UnavailableError(f"the disk failed to read entry {index}")
        return b""
