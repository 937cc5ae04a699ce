"""What audits have concluded from sources that a later audit may lack: send journals and shards' heads.

The state directory keeps it and a bundle carries it, so no report takes a delivery or its time back.
"""

import bisect
import math

import msgspec

from egressgate.audit.checks.send_journal import Range, merge_ranges
from egressgate.ledger.canonical import Count, Timestamp


class MirrorSize(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One shard's head of one generation, when it was last read."""

    held_size: Count  # It had the payloads below this index.
    signed_size: Count  # Of its largest receipt before that read.
    final_size: Count | None = None  # Of all its entries, if the site had left it.
    held_lost_indexes: tuple[Count, ...] = ()  # It served these files, although their loss is logged.


class Observations(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Each integer key is a generation, or else an index. Ranges are sorted and disjoint."""

    delivered_ranges: list[Range] = []  # Their payloads arrived.
    sent_ranges: list[Range] = []  # A send journal recorded bytes of their payloads, before they arrived.
    # No journal has their delivery to the shard that signed their earliest receipt.
    unjournalled_ranges: list[Range] = []
    delivery_times: dict[int, dict[int, Timestamp]] = {}  # Those that no receipt alone shows.
    # Every journal was read after the receipts up to these sizes, so the fields above are final there.
    decided_sizes: dict[int, Count] = {}
    mirror_sizes: dict[str, dict[int, MirrorSize]] = {}  # By `Mirror.key`.

    def merge_newer(self, newer: "Observations") -> "Observations":
        """Return the union. Only a mirror's size can be replaced."""
        times, sizes, mirrors = dict(self.delivery_times), dict(self.decided_sizes), dict(self.mirror_sizes)
        for generation, each in newer.delivery_times.items():
            times[generation] = each | times.get(generation, {})
        for generation, size in newer.decided_sizes.items():
            sizes[generation] = max(size, sizes.get(generation, 0))
        for key, heads in newer.mirror_sizes.items():
            mirrors[key] = mirrors.get(key, {}) | heads
        return Observations(
            delivered_ranges=merge_ranges(self.delivered_ranges + newer.delivered_ranges),
            sent_ranges=merge_ranges(self.sent_ranges + newer.sent_ranges),
            unjournalled_ranges=merge_ranges(self.unjournalled_ranges + newer.unjournalled_ranges),
            delivery_times=times,
            decided_sizes=sizes,
            mirror_sizes=mirrors,
        )

    def get_mirror_size(self, mirror_key: str, generation: int) -> MirrorSize | None:
        return self.mirror_sizes.get(mirror_key, {}).get(generation)

    def get_final_size(self, mirror_key: str, generation: int) -> int | None:
        """Return the number of entries that a former shard holds, or None if it is unknown."""
        size = self.get_mirror_size(mirror_key, generation)
        return size.final_size if size else None


def contains_position(ranges: list[Range], generation: int, index: int) -> bool:
    offset = bisect.bisect(ranges, (generation, index, math.inf)) - 1
    return offset >= 0 and ranges[offset][0] == generation and index < ranges[offset][2]
