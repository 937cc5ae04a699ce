"""The requests of a send journal that carry entries or chunks, with their times."""

import msgspec

from egressgate.api import shard
from egressgate.api.gate import JournalReply, SendRecord
from egressgate.audit.checks.send_journal import Range, merge_ranges
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS

_SEARCHED_SEND_COUNT = 16  # A retry follows its request within this many others.


class PayloadSend(msgspec.Struct, array_like=True):
    """The requests for one range of entries, or for one file, without a pause of `MAX_CLOCK_SKEW_SECONDS`."""

    generation: int
    start: int
    end: int
    mirror_key: str
    omitted_payloads: bytes  # As in `SendRecord`.
    chunk_ranges: list[Range]  # Each with generation 0. Empty unless the requests carry a file.
    first_time: int
    last_time: int
    may_repeat: bool  # The last record also covers requests of the following hour.
    # Whether a reply showed the whole file on the shard. None if a gate up to 0.5.0 wrote a record.
    is_file_complete: bool | None = None
    receipted_size: int = 0  # As in `SendRecord`, and at most `end`. It is 0 for a gate up to 0.5.0.

    def is_repeat(self, index: int) -> bool:
        """Return whether the gate already had a receipt for entry `index`, as in a refill or a move."""
        return index < self.receipted_size

    def omits_payload(self, index: int) -> bool:
        byte_index, bit_index = divmod(index - self.start, 8)
        return byte_index < len(self.omitted_payloads) and bool(
            self.omitted_payloads[byte_index] >> bit_index & 1
        )


class JournalSends(msgspec.Struct, kw_only=True):
    """What has been read of one replica's journal. It has its own offset, because it needs no check."""

    journal_id: str = ""
    offset: int = 0
    last_time: int = 0  # Of any record.
    sends: list[PayloadSend] = []  # Those of releases whose delivery is not decided yet.

    def apply_page(self, page: JournalReply, chain: RosterChain) -> bool:
        """Advance over the page at `offset`. Return whether the journal may have more records."""
        if self.journal_id not in ("", page.journal_id) or page.next_offset < self.offset:
            self.journal_id, self.offset = page.journal_id, 0
            return True
        mirror_keys = {url.rstrip("/"): mirror.key for mirror in chain.list_mirrors() for url in mirror.urls}
        for record in page.records:
            self.last_time = record.time
            if (send := _convert_record(record, mirror_keys)) is not None:
                self._add_send(send)
        has_more = page.next_offset > self.offset
        self.journal_id, self.offset = page.journal_id, page.next_offset
        return has_more

    def discard_decided(self, decided_sizes: dict[int, int]) -> None:
        self.sends = [each for each in self.sends if each.end > decided_sizes.get(each.generation, 0)]

    def _add_send(self, send: PayloadSend) -> None:
        for earlier in reversed(self.sends[-_SEARCHED_SEND_COUNT:]):
            is_retry = 0 <= send.first_time - earlier.last_time <= MAX_CLOCK_SKEW_SECONDS
            if is_retry and _get_subject(earlier) == _get_subject(send):
                earlier.chunk_ranges = merge_ranges(earlier.chunk_ranges + send.chunk_ranges)
                earlier.last_time = send.last_time
                earlier.may_repeat |= send.may_repeat
                if send.is_file_complete or earlier.is_file_complete is False:
                    earlier.is_file_complete = send.is_file_complete
                return
        self.sends.append(send)


def _get_subject(send: PayloadSend) -> tuple[object, ...]:
    return *msgspec.structs.astuple(send)[:5], bool(send.chunk_ranges), max(send.start, send.receipted_size)


def _convert_record(record: SendRecord, mirror_keys: dict[str, str]) -> PayloadSend | None:
    chunk_ranges: list[Range] = []
    if record.start is not None and record.tree_size is not None:
        start, end, path = record.start, record.tree_size, shard.DELIVER.path
    elif record.chunk_digests and record.leaf_index is not None:
        start, end, path = record.leaf_index, record.leaf_index + 1, shard.DELIVER_CHUNKS.path
        chunk_ranges.append((0, record.chunk_start or 0, record.chunk_end or 0))
    else:
        return None
    if not record.url.endswith(path):  # The rosters that a request needs are journalled with its fields.
        return None
    return PayloadSend(
        record.generation,
        start,
        end,
        mirror_keys.get(record.url.removesuffix(path).rstrip("/"), ""),
        record.omitted_payloads or b"",
        chunk_ranges,
        record.time,
        record.time,
        record.max_send_count > 1,
        record.is_file_complete,
        min(end, record.receipted_size or 0),
    )
