"""The file of a version's usage. One site's record and proof need only its index and one of its pages.

It has the index's length in four bytes, the index, a page for each `USAGE_PAGE_SLOT_COUNT` slots of the usage
tree, and the excluded sites. Each part is MessagePack. See journal/usage-pages.md.
"""

import itertools
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import msgspec

from egressgate.ledger.canonical import Count, Name
from egressgate.ledger.payload_file import PayloadFile, describe_payload
from egressgate.lineage.manifest import decode_manifest
from egressgate.lineage.model_ledger import USAGE_PAGE_SLOT_COUNT, ProvenRecord, UsageTree, compute_usage_size
from egressgate.lineage.version_payload import (
    MAX_SLOT_COUNT,
    FileVersion,
    FleetUsage,
    SaltSeed,
    SiteUsage,
    VersionPayload,
    decode_version_part,
    split_state,
)
from egressgate.tlog.merkle import MemoryTree, build_inclusion_proof

_LENGTH_SIZE_BYTES = 4
_PAGE_LIST = msgspec.Meta(min_length=1, max_length=MAX_SLOT_COUNT // USAGE_PAGE_SLOT_COUNT)


class _Index(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    salt_seed: SaltSeed
    page_roots: Annotated[Sequence[bytes], _PAGE_LIST]  # Of each page's subtree.
    page_sizes_bytes: Annotated[list[Count], _PAGE_LIST]


def split_version(payload: VersionPayload) -> tuple[FileVersion, dict[PayloadFile, memoryview]]:
    """Return the stored form of `payload`, and the content of each of its files."""
    tree = UsageTree(decode_manifest(payload.manifest).version, payload.salt_seed, payload.sites)
    model, state = payload.files
    contents = [memoryview(encode_usage(payload, tree)), memoryview(model), *split_state(state)]
    with ThreadPoolExecutor() as pool:
        files = tuple(pool.map(describe_payload, contents))
    version = FileVersion(
        manifest=payload.manifest,
        release_count=payload.release_count,
        optimizer=payload.optimizer or None,
        payload_files=files,
        role=payload.role,
    )
    return version, dict(zip(version.payload_files, contents, strict=True))


def encode_usage(usage: FleetUsage, tree: UsageTree) -> bytes:
    parts = _encode_parts(usage)
    index = msgspec.msgpack.encode(
        _Index(usage.salt_seed, tree.list_page_roots(), list(map(len, parts[:-1])))
    )
    return b"".join([len(index).to_bytes(_LENGTH_SIZE_BYTES), index, *parts])


def count_usage_bytes(usage: FleetUsage) -> int:
    """Return the size of the file without its index."""
    return sum(map(len, _encode_parts(usage)))


def decode_usage(data: bytes) -> FleetUsage:
    """The decoder holds the interpreter's lock for one page at a time, so heartbeats continue."""
    index, offsets = _decode_index(data)
    pages = (data[start:end] for start, end in itertools.pairwise(offsets))
    return FleetUsage(
        salt_seed=index.salt_seed,
        sites=tuple(usage for page in pages for usage in decode_version_part(page, list[SiteUsage])),
        excluded_sites=decode_version_part(data[offsets[-1] :], tuple[Name, ...]),
    )


def locate_index(prefix: bytes) -> range:
    """Return the byte offsets of the prefix that `locate_page` and `prove_record` need."""
    return range(_LENGTH_SIZE_BYTES + int.from_bytes(prefix[:_LENGTH_SIZE_BYTES]))


def locate_page(prefix: bytes, slot: int) -> range:
    """Return the byte offsets of the page of `slot`."""
    offsets, page_index = _decode_index(prefix)[1], slot // USAGE_PAGE_SLOT_COUNT
    return range(offsets[page_index], offsets[page_index + 1])


def prove_record(prefix: bytes, page: bytes, version: int, slot: int) -> ProvenRecord:
    """Return what `UsageTree.prove_record` returns for the whole file."""
    index, page_index, upper_tree = _decode_index(prefix)[0], slot // USAGE_PAGE_SLOT_COUNT, MemoryTree()
    sites = decode_version_part(page, list[SiteUsage])
    record, proof = UsageTree(version, index.salt_seed, sites, page_index).prove_record(slot)
    for root in index.page_roots:
        upper_tree.append(root)
    return ProvenRecord(
        record, (*proof, *build_inclusion_proof(page_index, upper_tree.size, upper_tree.read_subtree))
    )


def _encode_parts(usage: FleetUsage) -> list[bytes]:
    pages: list[list[SiteUsage]] = [
        [] for _ in range(compute_usage_size(usage.sites) // USAGE_PAGE_SLOT_COUNT)
    ]
    for site in usage.sites:
        pages[site.slot // USAGE_PAGE_SLOT_COUNT].append(site)
    return [*map(msgspec.msgpack.encode, pages), msgspec.msgpack.encode(usage.excluded_sites)]


def _decode_index(prefix: bytes) -> tuple[_Index, list[int]]:
    """Also return the offset of each page, and of the excluded sites."""
    end = locate_index(prefix).stop
    index = decode_version_part(prefix[_LENGTH_SIZE_BYTES:end], _Index)
    return index, list(itertools.accumulate(index.page_sizes_bytes, initial=end))
