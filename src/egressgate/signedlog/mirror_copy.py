"""Copies one generation of a site's log from its present shard, for a recovery."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

from egressgate.api.shard import MirrorPage
from egressgate.errors import SignatureError, UnavailableError, VerificationError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Receipt
from egressgate.ledger.entries import verify_retained_payload
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.records import DiscardLeaves, StoreCheckpoint, StoreReceipt
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.shard_heads import has_prefix
from egressgate.tlog.checkpoint import Checkpoint

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class CopyResult:
    copied_count: int = 0
    shared_size: int = 0  # The shard and the log have the same entries up to this size.
    has_conflict: bool = False  # The shard's next entry is of another branch, and the log kept its own.


class MirrorCopier:
    def __init__(self, replica: LogReplica[Any]) -> None:
        self._replica = replica
        self._store = replica.store
        self._commit_lock = asyncio.Lock()

    async def copy_generation(
        self, chain: RosterChain, generation: int, shard_head: Checkpoint | None
    ) -> CopyResult:
        """Adopt what the shard of `chain`, which may be longer than the log's, holds beyond the last receipt.

        Raise `VerificationError` for an invalid page, and `UnavailableError` if the log changed meanwhile.
        """
        start = self._store.heads[generation].delivered_size if generation <= self._store.generation else 0
        if shard_head and shard_head.size <= start and not has_prefix(self._store, generation, shard_head):
            start = 0  # A conflicting branch that ends by that receipt has no page after it.
        if start:
            # The page of a branch that diverges before that receipt verifies only from the first entry.
            with contextlib.suppress(VerificationError):
                return await self._copy_pages(chain, generation, start)
        return await self._copy_pages(chain, generation, 0)

    async def _copy_pages(self, chain: RosterChain, generation: int, start: int) -> CopyResult:
        result, state, outbound = CopyResult(shared_size=start), None, self._replica.outbound
        while (page := await outbound.fetch_mirror_page(chain, generation, result.shared_size)).leaves:
            draft = Draft(state or await self._replay_prefix(generation, start))
            checkpoint, receipts = _verify_page(chain, generation, draft, page)
            async with self._commit_lock:
                if generation < self._store.generation:
                    raise UnavailableError(f"generation {generation} has ended during its refill")
                if not await self._resolve_conflict(chain, draft):
                    return CopyResult(result.copied_count, self._find_shared_size(draft), has_conflict=True)
                result.copied_count += await self._commit_page(draft, checkpoint, receipts)
            state, result.shared_size = draft.state, draft.state.size
        return result

    def _find_shared_size(self, draft: Draft[Any]) -> int:
        """Return the index of the first leaf of `draft` that the log lacks."""
        store, generation = self._store, draft.state.chain.roster.generation
        start: int = draft.base_state.size
        size = store.head.size if generation == store.generation else 0
        for index, leaf in enumerate(draft.leaves, start):
            if index >= size or leaf.entry != store.read_leaf(generation, index)[0].entry:
                return index
        return start + len(draft.leaves)

    async def iterate_later_pages(self, chain: RosterChain) -> AsyncIterator[Draft[Any]]:
        """Yield the verified pages that follow the log's last entry in the shard of `chain`."""
        start = self._store.state.size
        for generation in range(self._store.generation, chain.roster.generation + 1):
            async for draft in self.iterate_pages(chain, generation, start):
                yield draft
            start = 0

    async def iterate_pages(
        self, chain: RosterChain, generation: int, start: int
    ) -> AsyncIterator[Draft[Any]]:
        """Yield the shard's verified pages that follow the log's first `start` entries of `generation`."""
        outbound, state = self._replica.outbound, await self._replay_prefix(generation, start)
        while (page := await outbound.fetch_mirror_page(chain, generation, state.size)).leaves:
            _verify_page(chain, generation, draft := Draft(state), page)
            yield draft
            state = draft.state

    async def discard_leaves(self, generation: int, size: int) -> None:
        """Remove the leaves of `generation` from index `size`, which must have no receipt."""
        record = DiscardLeaves(generation, size, self._store.heads[generation].size)
        await self._replica.commit_record(record)
        logger.warning(
            "discarded entries %d to %d of generation %d, which another branch has replaced",
            size,
            record.previous_size - 1,
            generation,
        )

    async def _replay_prefix(self, generation: int, size: int) -> SiteLedger:
        store = self._store
        state: SiteLedger = store.state
        if (generation, size) != (store.generation, state.size):
            state = SiteLedger()
            while state.size < size:
                state.apply_leaves(store.read_leaves(generation, state.size, size))
                await asyncio.sleep(0)  # The replay of a long log must not block heartbeats.
        return state

    async def _resolve_conflict(self, chain: RosterChain, draft: Draft[Any]) -> bool:
        """Discard the log's leaves that contradict the receipted `draft`. Return False if they must stay."""
        store, generation = self._store, draft.state.chain.roster.generation
        if find_fork_epoch(chain.notes, draft.state.roster_notes) is not None:
            return False
        if generation > store.generation:
            return find_fork_epoch(store.state.roster_notes, draft.state.roster_notes) is None
        if (index := self._find_shared_size(draft)) < min(store.head.size, draft.state.size):
            # Witnessed entries stay until a successor has taken over their policy.
            has_ended = generation < chain.roster.generation
            if index < (store.head.delivered_size if has_ended else store.head.witnessed_size):
                return False
            await self.discard_leaves(generation, index)
        return True

    async def _commit_page(
        self, draft: Draft[Any], checkpoint: StoreCheckpoint, receipts: list[StoreReceipt]
    ) -> int:
        """Return the number of leaves that the log lacked."""
        replica, store, generation = self._replica, self._store, checkpoint.generation
        size = store.heads[generation].size if generation <= store.generation else 0
        leaves = draft.leaves[size - draft.base_state.size :]
        if leaves:
            if size > draft.base_state.size:
                draft = Draft(store.state)
                draft.add_leaves(leaves, verify_release=verify_retained_payload)
            await replica.commit_draft(draft, is_refill=True)
        await replica.commit_record(checkpoint)
        for receipt in _select_verifiable_receipts(store.get_witnessed_chain(), receipts):
            await replica.commit_record(receipt)
        return len(leaves)


def _verify_page(
    chain: RosterChain, generation: int, draft: Draft[Any], page: MirrorPage
) -> tuple[StoreCheckpoint, list[StoreReceipt]]:
    """Add the leaves of `page` to the empty `draft`, and return the records of their proofs."""
    # 1. The leaves obey the ledger's rules, and each has a receipt, unless its format has payload files.
    start, roots = draft.state.size, {}
    for note in page.receipts:
        end = parse_statement(note, Receipt).body.size
        draft.add_leaves(
            page.leaves[draft.state.size - start : end - start], verify_release=verify_retained_payload
        )
        roots[note] = (draft.state.size, draft.state.frontier.compute_root().hex())
    receipted_size = draft.state.size
    draft.add_leaves(page.leaves[receipted_size - start :], verify_release=verify_retained_payload)
    may_lack_files = draft.state.supports_feature(LogFeature.PAYLOAD_FILES)
    if (receipted_size < draft.state.size and not may_lack_files) or page.checkpoint is None:
        raise VerificationError("receipt", f"the mirror has no receipt for entry {receipted_size}")
    # 2. They belong to `generation` of this site, and both quorums signed them.
    roster = draft.state.chain.verify_anchor(chain.anchor).roster
    if roster.generation != generation:
        raise VerificationError("genesis", f"the entries are not those of generation {generation}")
    draft.state.verify_checkpoint(page.checkpoint)
    # 3. A shard of the site signed each receipt, for this tree.
    longer_chain, receipts = max(chain, draft.state.chain, key=lambda each: len(each.notes)), []
    for note, (size, root) in roots.items():
        receipt = longer_chain.verify_receipt(note)
        if (receipt.origin, receipt.size, receipt.root) != (roster.origin, size, root):
            raise VerificationError("receipt", f"the receipt for size {receipt.size} is not for this log")
        receipts.append(StoreReceipt(generation, size, note))
    return StoreCheckpoint(generation, draft.state.size, roster.epoch, page.checkpoint), receipts


def _select_verifiable_receipts(chain: RosterChain, receipts: list[StoreReceipt]) -> list[StoreReceipt]:
    """A client gets only `chain`, so it would reject the receipt of a shard that a later roster names."""
    selected = []
    for receipt in receipts:
        with contextlib.suppress(SignatureError):
            chain.verify_receipt(receipt.note)
            selected.append(receipt)
    return selected
