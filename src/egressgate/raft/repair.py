"""Finding damaged entries, and replacing them in place with a peer's copy.

An entry is given up only when every other member has answered that it has no intact copy. So the group
survives damage on every member at once, provided that each entry is intact on one of them.
"""

import asyncio
import contextlib
import functools
import struct

from egressgate.errors import FormatError, UnavailableError
from egressgate.node.waiting import RequestSet, open_task_scope
from egressgate.raft.calls import CallChannel
from egressgate.raft.messages import CallKind
from egressgate.raft.replica import MemberState
from egressgate.storage.entries import DamagedEntryError, EntryPosition, RaftEntry, decode_entry
from egressgate.storage.log_file import LogFile

# A member that has just started has no links yet, and its first requests are dropped. So the timeout starts
# low, and doubles with each failed attempt.
MIN_REPAIR_TIMEOUT_SECONDS = 0.1
MAX_REPAIR_TIMEOUT_SECONDS = 5.0
_REQUEST = struct.Struct(">Q32s")


class LogRepairer:
    def __init__(self, replica: MemberState, log_file: LogFile, calls: CallChannel) -> None:
        self._replica = replica
        self._log_file = log_file
        self._calls = calls
        self.repaired_count = 0
        self._timeout_seconds = MIN_REPAIR_TIMEOUT_SECONDS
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

        Raises `UnavailableError`, at the time for the next attempt, if that may succeed.
        """
        if index > self._get_last_stored_index():
            return True
        try:
            position = self._log_file.read_position(index)
        except DamagedEntryError:
            return False  # Both copies of its identity are damaged, so no peer's entry could be checked.
        retry_time = asyncio.get_running_loop().time() + self._timeout_seconds
        entry, failures = await self._fetch_first_copy(position)
        if index > self._get_last_stored_index() or self._log_file.read_position(index) != position:
            return True  # A leader has replaced it meanwhile.
        if entry is not None:
            self._timeout_seconds = MIN_REPAIR_TIMEOUT_SECONDS
            await self._log_file.repair_entry(entry)
            self.repaired_count += 1
            return True
        if failures:
            self._timeout_seconds = min(2 * self._timeout_seconds, MAX_REPAIR_TIMEOUT_SECONDS)
            await asyncio.sleep(retry_time - asyncio.get_running_loop().time())
            raise UnavailableError(f"no member supplied an intact copy of entry {index}: {failures}")
        # It never committed, or most members have lost it. In that case no verified majority remains, and
        # the next leader's rollback check halts the log.
        return False

    def _get_last_stored_index(self) -> int:
        return min(self._replica.log.durable_index, self._log_file.last.log_index)

    async def _fetch_first_copy(self, position: EntryPosition) -> tuple[RaftEntry | None, str | None]:
        """Ask all peers at once. Return the first intact copy, and the errors so far, if there are any."""
        copies: list[RaftEntry] = []

        async def request_copy(member_id: int) -> None:
            request = _REQUEST.pack(position.log_index, position.digest)
            if reply := await self._calls.call_member(
                member_id, CallKind.REPAIR, request, self._timeout_seconds, None
            ):
                if (entry := decode_entry(reply)).position != position:
                    raise FormatError(f"member {member_id} sent another entry than {position.log_index}")
                copies.append(entry)

        with open_task_scope() as spawn:
            requests = RequestSet(
                spawn, [functools.partial(request_copy, each) for each in self._replica.list_peer_ids()]
            )
            await requests.wait_until(lambda: bool(copies))
        return next(iter(copies), None), requests.describe_errors() if requests.has_error else None

    async def _serve_entry(self, _sender_id: int, request: bytes) -> bytes:
        """Return the requested entry, or nothing if this log has no intact copy."""
        if len(request) != _REQUEST.size:
            raise FormatError(f"a repair request has {len(request)} bytes, expected {_REQUEST.size}")
        index, digest = _REQUEST.unpack(request)
        log = self._replica.log
        with contextlib.suppress(DamagedEntryError):
            if index and log.contains_prefix(index, digest):
                return log.get_entries(index, index)[0].encoded
        return b""
