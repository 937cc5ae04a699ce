"""Checks a send journal's record of a request for chunks against the entry that it names."""

from egressgate.api import shard
from egressgate.api.gate import SendRecord
from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import Entry
from egressgate.limits import MAX_DELIVERY_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT


def rebuild_chunk_request(
    record: SendRecord, path: str, entry: Entry, roster_notes: RosterNotes
) -> shard.ChunkRequest:
    """Return the request of `record`, with zeros for chunks whose digests are those of `entry`."""
    file = entry.payload_file if isinstance(entry, ReleaseEntry) and record.file_index == 0 else None
    if file is None:
        raise VerificationError("journal", f"entry {record.leaf_index} has no file {record.file_index}")
    start, end = record.chunk_start or 0, record.chunk_end or 0
    is_read = path == shard.READ_MIRROR_CHUNKS.path
    max_length = MAX_RANGE_CHUNK_COUNT if is_read else MAX_DELIVERY_CHUNK_COUNT
    if not 0 <= start <= end <= min(file.chunk_count, start + max_length):
        raise VerificationError(
            "journal", f"chunks {start} to {end} are no range of entry {record.leaf_index}"
        )
    generation, index, chunks = record.generation, record.leaf_index or 0, range(start, end)
    if is_read:
        return shard.MirrorChunksRequest(
            roster_notes=roster_notes, generation=generation, index=index, file_index=0, start=start, end=end
        )
    if record.chunk_digests != file.get_chunk_digests(chunks):
        raise VerificationError("journal", f"the body is not chunks {start} to {end} of entry {index}")
    offsets = file.locate_chunks(chunks)
    data = bytes(offsets.stop - offsets.start)
    return shard.ChunkDelivery(
        roster_notes=roster_notes, generation=generation, index=index, file_index=0, start=start, data=data
    )
