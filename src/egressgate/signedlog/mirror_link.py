"""The leader's operations on the log's mirror. Each head of the present mirror is a prefix of the log."""

import itertools
from collections.abc import Callable, Sequence
from typing import Any

from egressgate.api.erasure import ErasureProof
from egressgate.api.shard import ChunkDeliveryReply, MirrorHead, Proposal
from egressgate.errors import NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Receipt
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.roster import Mirror, Roster
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.usage_claims import UsageClaim
from egressgate.signedlog.mirror_check import MirrorCheck
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.records import StoreCheckpoint, StoreReceipt
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.shard_requests import ChunkRange
from egressgate.tlog.merkle import compute_root, read_frontier
from egressgate.transport.chunk_transfer import FileUpload
from egressgate.transport.replica_race import RangeRoute


def list_move_epochs(rosters: Sequence[Roster]) -> list[int]:
    """Return, for each former shard, the epoch that follows the last one to name it. The newest is first."""
    keys = [roster.mirror and roster.mirror.key for roster in rosters]
    epochs = {key: epoch for epoch, key in enumerate(keys, 1) if key not in (None, keys[-1])}
    return sorted(epochs.values(), reverse=True)


class MirrorLink:
    """Lives for one term of leadership."""

    def __init__(self, replica: LogReplica[Any], publisher: Publisher[Any]) -> None:
        self._replica = replica
        self._publisher = publisher
        self._check = MirrorCheck(replica, publisher)

    @property
    def has_mismatch(self) -> bool:
        return self._check.has_mismatch

    @property
    def is_checked(self) -> bool:
        """If false, the log may have lost releases that only the mirror holds, and must admit none."""
        return self._check.is_checked

    async def read_head(self, generation: int) -> MirrorHead:
        return await self._check.read_head(generation)

    async def verify_head(self, generation: int, head: MirrorHead) -> None:
        await self._check.verify_head(generation, head)

    async def recheck_head(self, generation: int, is_superseded: Callable[[], bool]) -> MirrorHead | None:
        return await self._check.recheck_head(generation, is_superseded)

    async def inspect_mirror(self, chain: RosterChain, *, accepts_revoked_keys: bool = False) -> bool:
        """See `MirrorCheck.inspect_mirror`."""
        return await self._check.inspect_mirror(chain, accepts_revoked_keys=accepts_revoked_keys)

    async def probe_mirror(self, chain: RosterChain) -> None:
        """Raise unless the mirror that `chain` names answers."""
        await self._replica.outbound.fetch_mirror_head(chain.roster.generation, chain)

    async def fetch_entry(self, generation: int, index: int) -> bytes | None:
        """Return the mirror's unverified entry `index`, if it has one."""
        page = await self._replica.outbound.fetch_mirror_page(
            self._replica.store.state.chain, generation, index
        )
        return page.leaves[0].entry if page.leaves else None

    async def lacks_file(self, generation: int, index: int) -> bool:
        """Return whether every replica of the mirror has answered that it lacks the file of leaf `index`."""
        chain = self._replica.store.state.chain
        try:
            await self._replica.outbound.fetch_mirror_chunks(chain, generation, index, 0, range(1))
        except NotFoundError:
            return True
        return False

    async def fetch_proposal(self) -> Proposal:
        return await self._replica.outbound.fetch_proposal()

    async def raise_proposal_revision(self, revision: int) -> int:
        return await self._replica.outbound.raise_proposal_revision(revision)

    async def list_unproven_sites(self, claims: list[UsageClaim]) -> list[str]:
        return await self._replica.outbound.list_unproven_sites(claims)

    async def send_leaves(self, start: int, leaves: list[Leaf], witnessed: StoreCheckpoint) -> MirrorHead:
        """Deliver a site's `leaves`, from index `start` up to the checkpoint `witnessed`."""
        frontier = read_frontier(start, self._replica.store.get_subtree_reader(witnessed.generation))
        head = await self._replica.outbound.send_leaves(frontier, leaves, witnessed)
        await self._check.verify_head(witnessed.generation, head)
        return head

    async def deliver_files(
        self, mirror: Mirror, uploads: Sequence[FileUpload], record_progress: Callable[[], None]
    ) -> None:
        await self._replica.outbound.deliver_files(mirror, uploads, record_progress)

    async def send_chunks(self, mirror: Mirror, chunks: ChunkRange, route: RangeRoute) -> ChunkDeliveryReply:
        return await self._replica.outbound.send_chunks(mirror, chunks, route)

    async def send_rosters(self, chain: RosterChain, mirror: Mirror | None = None) -> None:
        """Store the final `chain` on `mirror`, by default its own. It then authorises every request there."""
        await self._replica.outbound.send_mirror_rosters(chain, mirror or chain.list_mirrors()[-1])

    async def send_erasure(self, mirror: Mirror, proof: ErasureProof) -> None:
        await self._replica.outbound.send_erasure(mirror, proof)

    async def stage_model_chunks(self, index: int, file: PayloadFile, start: int, data: bytes) -> list[int]:
        return await self._replica.outbound.stage_model_chunks(index, file, start, data)

    async def send_model_leaves(self, state: LogState, start: int, leaves: list[Leaf]) -> MirrorHead:
        """Deliver the model log's `leaves` from index `start`, cosigned by the replicas of `state`."""
        replica = self._replica
        if not self._publisher.is_checked:
            raise UnavailableError("the log has not passed the rollback check yet")
        note = await replica.signer.collect_cosignatures(state, is_broadcast=True, size=start + len(leaves))
        frontier = read_frontier(start, replica.store.get_subtree_reader(0))
        head = await replica.outbound.send_model_leaves(frontier, leaves, note)
        await self._check.verify_head(0, head)
        return head

    async def restore_receipts(self, generation: int, end: int) -> None:
        """Commit the receipts of releases up to size `end`, whose own receipt would exclude them."""
        store = self._replica.store
        start = store.heads[generation].delivered_size
        leaves = itertools.dropwhile(
            lambda item: not isinstance(store.state.decode_entry(item[0].entry), ReleaseEntry),
            (store.read_leaf(generation, index) for index in range(start, end)),
        )
        # From the first release on, any leaf without an attempt ID may have come from a refill.
        if end > store.heads[generation].witnessed_size or all(attempt_id for _, attempt_id in leaves):
            return
        while start < end:
            page = await self._replica.outbound.fetch_mirror_page(store.state.chain, generation, start)
            if not page.leaves:
                raise UnavailableError(f"the mirror of size {end} did not return entry {start}")
            for receipt_note in page.receipts:
                await self.commit_receipt(generation, receipt_note)
            start += len(page.leaves)

    async def commit_receipt(self, generation: int, receipt_note: str) -> None:
        """Verify a receipt against this log's tree and commit it, unless it is old or beyond the log."""
        store = self._replica.store
        head = store.heads[generation]
        signed = parse_statement(receipt_note, Receipt)
        if not head.delivered_size < signed.body.size <= head.witnessed_size:
            return
        root = compute_root(signed.body.size, store.get_subtree_reader(generation))
        record = self._verify_receipt(generation, signed.body.size, root, receipt_note)
        await self._replica.commit_record(record)

    def _verify_receipt(self, generation: int, size: int, root: bytes, receipt_note: str) -> StoreReceipt:
        chain = self._replica.store.state.chain
        receipt, origin = chain.verify_receipt(receipt_note), chain.enrolment.format_origin(generation)
        if (receipt.origin, receipt.size, receipt.root) != (origin, size, root.hex()):
            raise VerificationError("receipt", f"the receipt for size {receipt.size} is not for this log")
        return StoreReceipt(generation, size, receipt_note)
