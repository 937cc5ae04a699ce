"""Which members count in a quorum: the newest membership entry of a member's log, committed or not.

A log without such an entry includes every member. While a member is excluded, leaders repeat the entry, so a
member reads only the last `MAX_ENTRY_DISTANCE` entries of its log, also after a truncation.
"""

import struct
from typing import NamedTuple

from egressgate.errors import UpgradeNeededError
from egressgate.storage.entries import EMPTY_LOG_POSITION, EntryKind
from egressgate.storage.log_window import LogWindow

MAX_ENTRY_DISTANCE = 32  # Part of the stored format.
# The group's size and a bit mask of its included members, before and after a change.
_ENTRY_DATA = struct.Struct(">BBBB")


class Membership(NamedTuple):
    """While `old_ids` and `new_ids` differ it is joint, and a quorum must satisfy both."""

    member_count: int
    old_ids: frozenset[int]
    new_ids: frozenset[int]

    @classmethod
    def include_all(cls, member_count: int) -> "Membership":
        return cls(member_count, *[frozenset(range(member_count))] * 2)

    @property
    def is_joint(self) -> bool:
        return self.old_ids != self.new_ids

    @property
    def is_full(self) -> bool:
        return len(self.old_ids) == len(self.new_ids) == self.member_count

    @property
    def included_ids(self) -> frozenset[int]:
        return self.old_ids | self.new_ids

    @property
    def excluded_ids(self) -> frozenset[int]:
        return frozenset(range(self.member_count)) - self.included_ids

    def begin_change(self, member_ids: frozenset[int]) -> "Membership":
        return Membership(self.member_count, self.new_ids, member_ids)

    def finish_change(self) -> "Membership":
        return self.begin_change(self.new_ids)

    def encode(self) -> bytes:
        old_mask, new_mask = (sum(1 << bit for bit in ids) for ids in (self.old_ids, self.new_ids))
        return _ENTRY_DATA.pack(self.member_count, old_mask, self.member_count, new_mask)


def decode_membership(data: bytes, member_count: int) -> Membership:
    if len(data) != _ENTRY_DATA.size or set(data[::2]) != {member_count}:
        raise UpgradeNeededError(f"the membership entry {data.hex()} is not one of {member_count} members")
    old_ids, new_ids = (
        frozenset(bit for bit in range(member_count) if mask >> bit & 1) for mask in data[1::2]
    )
    return Membership(member_count, old_ids, new_ids)


class MembershipReader:
    def __init__(self, log: LogWindow, member_count: int) -> None:
        self._log = log
        self._member_count = member_count
        self._position = EMPTY_LOG_POSITION  # The end of the log that `_result` describes.
        self._result = 0, Membership.include_all(member_count)

    def find_newest_entry(self) -> tuple[int, Membership]:
        """Return the entry's index, or 0, and the membership. It may raise `DamagedEntryError`."""
        log, position, result = self._log, self._position, self._result
        if position != log.last:
            first_index = max(1, log.last.log_index - MAX_ENTRY_DISTANCE + 1)
            if position.log_index >= first_index and log.contains_prefix(position.log_index, position.digest):
                first_index = position.log_index + 1
            else:
                result = 0, Membership.include_all(self._member_count)
            for entry in log.iterate_entries(first_index):
                if entry.kind == EntryKind.MEMBERSHIP:
                    result = entry.position.log_index, decode_membership(entry.get_data(), self._member_count)
            self._position, self._result = log.last, result
        return result
