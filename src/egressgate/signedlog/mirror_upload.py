"""Uploads the payload files of the leaves that a mirror already holds."""

import functools
from collections.abc import Callable
from typing import Any

from egressgate.api.shard import MirrorHead
from egressgate.errors import UnavailableError
from egressgate.ledger.erasure import ErasurePolicy
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.roster import Mirror
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.limits import MAX_DELIVERY_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT
from egressgate.signedlog.erased_payloads import find_erased_leaves
from egressgate.signedlog.log import SignedLog
from egressgate.signedlog.shard_requests import ChunkRange
from egressgate.transport.chunk_transfer import FileUpload
from egressgate.transport.concurrency import abort_on_failure
from egressgate.transport.replica_race import RangeRoute

_ERASED_REASON = "the payload file of entry {} was erased during its upload"


async def upload_missing_files(
    log: SignedLog[Any],
    mirror: Mirror,
    generation: int,
    head: MirrorHead,
    first_new_index: int,
    record_progress: Callable[[], None],
) -> MirrorHead | None:
    """Upload what `head`, a verified prefix on `mirror`, lists. Return any later head, unverified.

    An erased, lost or damaged file is skipped. No chunk of a leaf from `first_new_index` has been sent.
    """
    later_head = None

    async def is_erased(index: int) -> bool:
        leaf = log.store.read_leaf(generation, index)[0]
        return (await find_erased_leaves(log, generation, [leaf]))[0]

    def get_erasure_policy() -> ErasurePolicy | None:
        return state.erasure_policy if isinstance(state := log.store.state, SiteLedger) else None

    def has_other_policy(policy: ErasurePolicy | None) -> bool:
        return get_erasure_policy() != policy

    async def wait_for_erasure(checked_policy: ErasurePolicy | None) -> str:
        """A range's call repeats its chunks at other replicas, so an erasure must cancel it."""
        while True:
            await log.wait_as_leader(functools.partial(has_other_policy, checked_policy))
            checked_policy = get_erasure_policy()
            for index in uploaded_indexes:
                if await is_erased(index):
                    return _ERASED_REASON.format(index)

    async def send_range(
        index: int, file_index: int, file: PayloadFile, chunks: range, route: RangeRoute
    ) -> list[int]:
        nonlocal later_head
        with log.file_repairer.watch_read(file):
            data = await log.payloads.read_chunks(file, chunks, MAX_DELIVERY_CHUNK_COUNT) if chunks else b""
        if await is_erased(index):
            raise UnavailableError(_ERASED_REASON.format(index))
        chunk_range = ChunkRange(
            generation, index, file_index, chunks.start, data, file.get_chunk_digests(chunks)
        )
        with log.payloads.sent_files.watch_range(file, chunks, route):
            reply = await log.get_mirror().send_chunks(mirror, chunk_range, route)
        later_head = reply.head or later_head
        if chunks and chunks.start not in reply.indexes:
            sent_chunk_count = max(0, file.chunk_count - len(reply.indexes))
            log.payloads.sent_files.record_advance(file, len(chunks), sent_chunk_count)
        return reply.indexes

    # A replica of 0.6.0 would journal a longer range as a relay, and serve that record to an auditor of
    # 0.6.0, which stores a violation for it.
    max_length = MAX_DELIVERY_CHUNK_COUNT if log.features.are_all_enabled() else MAX_RANGE_CHUNK_COUNT
    uploads, uploaded_indexes, first_policy = [], list[int](), get_erasure_policy()
    for index in head.missing_indexes:
        if index >= min(head.size, log.store.get_head(generation).size) or log.is_payload_lost(
            generation, index
        ):
            continue
        for file_index, file in enumerate(
            log.store.state.list_files(log.store.read_leaf(generation, index)[0])
        ):
            if not await is_erased(index) and log.file_repairer.check_presence(file):
                send = functools.partial(send_range, index, file_index, file)
                missing = None if index >= first_new_index else ()
                uploads.append(FileUpload(file.chunk_count, send, missing, max_length))
                uploaded_indexes.append(index)
    if uploads:
        delivery = log.get_mirror().deliver_files(mirror, uploads, record_progress)
        await abort_on_failure(delivery, wait_for_erasure(first_policy))
    elif head.missing_indexes:
        message = f"the payload file of entry {head.missing_indexes[0]} is erased, or is lost or under repair"
        failure = log.file_repairer.search_failures.get((generation, head.missing_indexes[0]))
        raise UnavailableError(f"{message}: {failure}" if failure else message)
    return later_head
