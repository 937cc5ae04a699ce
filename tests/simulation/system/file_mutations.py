"""Defects in a gate's handling of payload files. The `files` simulator must catch each of them."""

from egressgate.raft.file_barrier import FileBarrier
from egressgate.signedlog.file_search import FileSearch
from egressgate.signedlog.orphan_files import OrphanCollector
from egressgate.signedlog.store import LogStore
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()
CHECK_BY_MUTATION = {
    "replay-needs-payload": "spend-refunded",
    "files-only-on-a-majority": "entry-without-file",
    "loss-without-asking-shards": "needless-loss",
    "uncommitted-file-deleted": "logged-file-deleted",
}
_append_leaves = LogStore._append_leaves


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
        await replica.payloads.delete_files(sorted(set(replica.payloads.list_names()) - names))


MUTATIONS.add_mutation("replay-needs-payload", (LogStore, "_append_leaves", charge_only_with_payloads))
MUTATIONS.add_mutation(
    "files-only-on-a-majority", (FileBarrier, "filter_request", lambda _, __, request: request)
)
MUTATIONS.add_mutation("loss-without-asking-shards", (FileSearch, "_list_mirrors", lambda *_: []))
MUTATIONS.add_mutation(
    "uncommitted-file-deleted", (OrphanCollector, "delete_orphans", delete_unapplied_files)
)
