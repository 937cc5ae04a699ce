"""Defects in the handling of payload files. The `files` simulator must catch each of them."""

import contextlib
import functools

from egressgate.aggregator.mirror_reader import _ShardReader
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.gate import totals_uploads
from egressgate.gate.delivery import Deliverer
from egressgate.gate.totals_uploads import TotalsUploads
from egressgate.ledger.payload_file import compute_chunk_digests
from egressgate.privacy.noise import NoisedPayload
from egressgate.raft.driver import RaftDriver
from egressgate.raft.file_barrier import FileBarrier
from egressgate.releaser.sending.totals_sender import TotalsSender
from egressgate.shard import file_quorum
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.file_quorum import select_sizes
from egressgate.signedlog.file_search import FileSearch
from egressgate.signedlog.orphan_files import OrphanCollector
from egressgate.signedlog.shard_requests import ChunkRange
from egressgate.signedlog.store import LogStore
from egressgate.transport.replica_race import RangeRoute
from tests.simulation.mutation_registry import MutationRegistry
from tests.simulation.runtime.disk import FakeDirectory
from tests.simulation.small_chunks import CHUNK_SIZE_BYTES
from tests.simulation.system.mutations import create_shared_source

MUTATIONS = MutationRegistry()
CHECK_BY_MUTATION = {
    "replay-needs-payload": "spend-refunded",
    "files-only-on-a-majority": "entry-without-file",
    "directory-not-synced": "entry-without-file",
    "files-not-checked-at-start": "verified-without-file",
    "chunks-sent-before-entries": "chunk-before-entry",
    "loss-without-asking-shards": "needless-loss",
    "entries-wait-for-files": "P7-undelivered",
    "receipt-for-one-copy": "receipt-without-file",
    "merge-hides-unread-entries": "P4-stale-merge",
    "merge-skips-later-withdrawal": "merged-after-withdrawal",
    "totals-stored-in-a-file": "totals-on-disk",
    "uncommitted-file-deleted": "logged-file-deleted",
    "prepared-totals-of-another-reading": "P1-not-noised",
    "upload-not-noised": "totals-on-disk",
    "upload-draw-used-twice": "P2-noise-used-twice",
}
_append_leaves = LogStore._append_leaves
_check_files = RaftDriver.check_files
_send_range = Deliverer._send_range
_receive_chunks = TotalsUploads.receive_chunks


def charge_only_with_payloads(store, record_index, record):
    payloads, earlier_rho = store._notify_change.__self__.payloads, getattr(store.state, "lifetime_rho", None)
    _append_leaves(store, record_index, record)
    files = [file for leaf in record.leaves for file in store.state.list_files(leaf)]
    if earlier_rho is not None and not all(map(payloads.has_file, files)):
        store.state.lifetime_rho = earlier_rho


async def delete_unapplied_files(collector):
    replica = collector._replica
    names = {file.name for leaf in replica.store.files.leaves for file in leaf.files}
    if replica.node.is_verified:
        unapplied_names = collector._list_names(replica.node.iterate_records(replica.node.applied_index + 1))
        await replica.payloads.delete_files(sorted(unapplied_names - names))


def check_files_only_after_start(driver):
    if driver._peers._receiver is driver:
        _check_files(driver)


async def skip_call(*_arguments):
    pass


async def send_chunks_first(deliverer, generation, start):
    log = deliverer._log
    for leaf in log.store.files.leaves:
        if start <= leaf.leaf_index < log.store.head.witnessed_size:
            with contextlib.suppress(EgressGateError):
                data, mirror = await log.read_chunks(leaf.files[0], range(1)), deliverer._sized_mirror
                chunks = ChunkRange(generation, leaf.leaf_index, 0, 0, data, compute_chunk_digests(data))
                await log.get_mirror().send_chunks(mirror, chunks, RangeRoute())
    return await _send_range(deliverer, generation, start)


async def send_range_only_with_files(deliverer, generation, start):
    log = deliverer._log
    if not all(log.payloads.has_file(leaf.files[0]) for leaf in log.store.files.leaves):
        raise UnavailableError("a payload file is missing")
    return await _send_range(deliverer, generation, start)


async def forget_unreceipted_entries(_reader, read, _verifier):
    read.unreceipted_heads.clear()


async def store_received_totals(uploads, message):
    await uploads._log.environment.disk.open_directory("uploads").write_range(
        message.reading_id.hex(), message.start * CHUNK_SIZE_BYTES, message.data
    )
    return await _receive_chunks(uploads, message)


def create_unnoised_payload(_sampler, *arguments):
    return NoisedPayload(lambda *_: lambda _index, output: output.fill(0), *arguments)


def create_payload_with_repeated_noise(sampler, *arguments):
    return NoisedPayload(functools.partial(create_shared_source, sampler), *arguments)


MUTATIONS.add_mutation("upload-not-noised", (totals_uploads, "NoisedPayload", create_unnoised_payload))
MUTATIONS.add_mutation(
    "upload-draw-used-twice", (totals_uploads, "NoisedPayload", create_payload_with_repeated_noise)
)
MUTATIONS.add_mutation("prepared-totals-of-another-reading", (TotalsSender, "has_totals", lambda *_: True))
MUTATIONS.add_mutation("directory-not-synced", (FakeDirectory, "sync_names", skip_call))
MUTATIONS.add_mutation(
    "files-not-checked-at-start", (RaftDriver, "check_files", check_files_only_after_start)
)
MUTATIONS.add_mutation("chunks-sent-before-entries", (Deliverer, "_send_range", send_chunks_first))
MUTATIONS.add_mutation("entries-wait-for-files", (Deliverer, "_send_range", send_range_only_with_files))
MUTATIONS.add_mutation(
    "receipt-for-one-copy",
    (file_quorum, "select_sizes", lambda votes, _: select_sizes(votes, 1)),
    (ChunkForwarder, "start_forwards", lambda *_: []),  # Otherwise a file rarely has only one copy.
)
MUTATIONS.add_mutation(
    "merge-hides-unread-entries", (_ShardReader, "_check_unreceipted_entries", forget_unreceipted_entries)
)
MUTATIONS.add_mutation(
    "merge-skips-later-withdrawal", (_ShardReader, "_check_unreceipted_entries", skip_call)
)
MUTATIONS.add_mutation("totals-stored-in-a-file", (TotalsUploads, "receive_chunks", store_received_totals))
MUTATIONS.add_mutation("replay-needs-payload", (LogStore, "_append_leaves", charge_only_with_payloads))
MUTATIONS.add_mutation(
    "files-only-on-a-majority", (FileBarrier, "filter_request", lambda _, __, request: request)
)
MUTATIONS.add_mutation("loss-without-asking-shards", (FileSearch, "_list_mirrors", lambda *_: []))
MUTATIONS.add_mutation(
    "uncommitted-file-deleted", (OrphanCollector, "delete_orphans", delete_unapplied_files)
)
