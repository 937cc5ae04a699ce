"""Finding damaged entries, and replacing them in place with a peer's copy.

Repair never removes an intact entry that may be the last copy, so the group survives damage on every
member at once, provided that each entry is intact on one of them.
"""

import struct

from egressgate.errors import FormatError, UnavailableError
from egressgate.raft.calls import CallChannel
from egressgate.raft.messages import CallKind
from egressgate.raft.replica import MemberState
from egressgate.storage.entries import DamagedEntryError, LogPosition, decode_entry
from egressgate.storage.log_file import LogFile

REPAIR_TIMEOUT_SECONDS = 5.0
_REQUEST = struct.Struct(">Q32s")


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

        Raises `UnavailableError` if a later attempt may succeed.
        """
        if index > self._get_last_stored_index():
            return True
        try:
            position = self._log_file.read_position(index)
        except DamagedEntryError:
            return False  # Both copies of its identity are damaged, so no peer's entry could be checked.
        failures = []
        for member_id in self._replica.list_peer_ids():
            try:
                if await self._copy_entry(member_id, position):
                    return True
            except (UnavailableError, FormatError) as error:
                failures.append(str(error))
        if index > self._get_last_stored_index() or self._log_file.read_position(index) != position:
            return True  # A leader has replaced it meanwhile.
        if failures or index <= self._replica.commit_index:
            raise UnavailableError(f"no member supplied an intact copy of entry {index}: {failures}")
        return False  # No other member holds it, so it never committed.

    def _get_last_stored_index(self) -> int:
        return min(self._replica.log.durable_index, self._log_file.last.log_index)

    async def _copy_entry(self, member_id: int, position: LogPosition) -> bool:
        request = _REQUEST.pack(position.log_index, position.digest)
        reply = await self._calls.call_member(
            member_id, CallKind.REPAIR, request, REPAIR_TIMEOUT_SECONDS, None
        )
        if not reply:
            return False
        entry = decode_entry(reply)
        if entry.position != position:
            raise FormatError(f"member {member_id} sent another entry than {position.log_index}")
        await self._log_file.repair_entry(entry)
        self.repaired_count += 1
        return True

    async def _serve_entry(self, _sender_id: int, request: bytes) -> bytes:
        """Return the requested entry, or nothing if this log does not contain it."""
        if len(request) != _REQUEST.size:
            raise FormatError(f"a repair request has {len(request)} bytes, expected {_REQUEST.size}")
        index, digest = _REQUEST.unpack(request)
        log = self._replica.log
        return (
            log.get_entries(index, index)[0].encoded if index and log.contains_prefix(index, digest) else b""
        )
