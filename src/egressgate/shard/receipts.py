"""Selects the checkpoint up to which a shard signs receipts, and up to which merges read."""

from typing import NamedTuple

from egressgate.shard.segments import Mirror, SegmentReader


class ReceiptedPrefix(NamedTuple):
    size: int = 0
    checkpoint: bytes = b""
    time: int = 0  # When a replica stored its last leaves.


def find_receipted_prefix(segments: SegmentReader, mirror: Mirror, complete_size: int) -> ReceiptedPrefix:
    """Return the last delivered checkpoint within `complete_size`.

    A gate logs a night's releases in one record, so no checkpoint separates an update from its denominator.
    """
    if complete_size == mirror.ledger.size:
        return ReceiptedPrefix(complete_size, mirror.checkpoint, mirror.receipt_time)
    if not (size := next(segments.iterate_segments(mirror, complete_size)).start_frontier.size):
        return ReceiptedPrefix()
    record = segments.read_segment(next(segments.iterate_segments(mirror, size - 1)))
    return ReceiptedPrefix(size, record.checkpoint, record.time)
