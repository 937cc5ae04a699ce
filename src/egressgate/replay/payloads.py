"""Compares a logged release with given totals plus the noise of a seed."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.payload_file import compute_chunk_digests
from egressgate.privacy.noise import TOTALS_BLOCK_SIZE_BYTES, NoisedPayload, bind_seed
from egressgate.privacy.plan import Query
from egressgate.releaser.packed_totals import PackedTotals, QueryTotals, unpack_segments
from egressgate.releaser.sources.checksums import count_hashing_threads


def compute_payload(query: Query, totals: QueryTotals, grid_sigma: int, seed: bytes) -> memoryview:
    def add_block(index: int) -> None:
        start = index * TOTALS_BLOCK_SIZE_BYTES
        end = min(start + TOTALS_BLOCK_SIZE_BYTES, len(totals))
        if isinstance(totals, PackedTotals):
            block = unpack_segments(totals.read_range(start, end), memoryview(bytearray(end - start)))
        else:
            block = memoryview(totals)[start:end]
        payload.add_block(index, block)

    payload = NoisedPayload(bind_seed(seed), query.size, grid_sigma, query.payload_encoding)
    with ThreadPoolExecutor(count_hashing_threads()) as executor:
        list(executor.map(add_block, range(-(-len(totals) // TOTALS_BLOCK_SIZE_BYTES))))
    return payload.get_content()


def matches_entry(entry: ReleaseEntry, query: Query, totals: QueryTotals, seed: bytes) -> bool:
    """The vendor checks only the chunks' digests of a file, so its whole digest would not suffice."""
    content = compute_payload(query, totals, entry.grid_sigma, seed)
    with ThreadPoolExecutor(1) as executor:
        digest = executor.submit(hashlib.sha256, content)
        if (file := entry.payload_file) is not None and (
            file.size_bytes != len(content) or file.chunk_digests != compute_chunk_digests(content)
        ):
            return False
        return digest.result().hexdigest() == entry.payload_sha256
