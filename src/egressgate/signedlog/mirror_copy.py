"""Copies one generation of a site's log from one shard, for a recovery and for late entries."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple

from egressgate.api.shard import MirrorPage
from egressgate.errors import SignatureError, VerificationError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Receipt
from egressgate.ledger.entries import CommandEntry, ReleaseEntry, verify_retained_payload
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import Mirror, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.records import DiscardLeaves, ExtendEndedLog, StoreCheckpoint, StoreReceipt
from egressgate.signedlog.replica import LogReplica
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import parse_note

logger = logging.getLogger(__name__)


class Branch(NamedTuple):
    state: SiteLedger
    command_entries: list[CommandEntry]
    fork_index: int  # Of its first entry that the log lacks.
    releases: frozenset[tuple[int, ReleaseEntry]]  # Those from `fork_index` on, each with its index.
    heads: frozenset[TreeHead]  # Its prefixes that have a receipt or end a page.

    @property
    def generation(self) -> int:
        return self.state.chain.roster.generation


@dataclass(slots=True)
class CopyResult:
    copied_count: int = 0
    shared_size: int = 0  # The log's first entries up to this size have reached a shard.
    conflicting_branch: Branch | None = None  # The shard's, if the log kept its own.


class MirrorCopier:
    def __init__(self, replica: LogReplica[Any]) -> None:
        self._replica = replica
        self._store = replica.store
        self._commit_lock = asyncio.Lock()

    async def copy_generation(
        self, chain: RosterChain, generation: int, mirror: Mirror, request_chain: RosterChain | None = None
    ) -> CopyResult:
        """Adopt what `mirror` holds beyond the log's last receipt. `chain` may be longer than the log's.

        `request_chain` is for a shard that serves only another branch than `chain`.
        Raise `VerificationError` for an invalid page, and `UnavailableError` if the log changed meanwhile.
        """
        request_chain = request_chain or chain
        start = self._store.heads[generation].delivered_size if generation <= self._store.generation else 0
        if await self._has_other_root(request_chain, generation, mirror, start):
            start = 0  # A conflicting branch that ends by that receipt has no page after it.
        if start:
            # The page of a branch that diverges before that receipt verifies only from the first entry.
            with contextlib.suppress(VerificationError):
                return await self._copy_pages(chain, request_chain, generation, mirror, start)
        return await self._copy_pages(chain, request_chain, generation, mirror, 0)

    async def has_branch(self, chain: RosterChain, mirror: Mirror, branch: Branch) -> bool:
        """Return whether the copy in `mirror` still ends where `branch` does."""
        outbound, checkpoint = self._replica.outbound, branch.state.build_checkpoint()
        page = await outbound.fetch_mirror_page(chain, branch.generation, checkpoint.size - 1, mirror)
        return (
            page.checkpoint is not None and parse_checkpoint(parse_note(page.checkpoint).text) == checkpoint
        )

    async def _has_other_root(
        self, chain: RosterChain, generation: int, mirror: Mirror, max_size: int
    ) -> bool:
        """Bisect for the end of `generation` in `mirror`, up to `max_size`, and compare its root."""
        low, high, index = 0, max_size, max_size - 1
        while low < high:
            page = await self._replica.outbound.fetch_mirror_page(chain, generation, index, mirror)
            checkpoint = parse_checkpoint(parse_note(page.checkpoint).text) if page.checkpoint else None
            if checkpoint is None or checkpoint.size <= index:
                high = index
            elif checkpoint.size > max_size:
                break
            elif checkpoint.root != compute_root(checkpoint.size, self._store.get_subtree_reader(generation)):
                return True
            else:
                low = checkpoint.size
            index = (low + high) // 2
        return False

    async def _copy_pages(
        self, chain: RosterChain, request_chain: RosterChain, generation: int, mirror: Mirror, start: int
    ) -> CopyResult:
        result, state = CopyResult(shared_size=start), None
        while (
            page := await self._replica.outbound.fetch_mirror_page(request_chain, generation, start, mirror)
        ).leaves:
            draft = Draft(state or await self._replay_prefix(generation, start))
            checkpoint, receipts = _verify_page(request_chain, generation, draft, page)
            state, branch = draft.state, result.conflicting_branch
            async with self._commit_lock:
                if branch is None and await self._resolve_conflict(chain, draft):
                    result.copied_count += await self._commit_page(draft, checkpoint, receipts)
                    result.shared_size = state.size
                else:
                    result.conflicting_branch = self._extend_branch(branch, generation, draft, page)
            start = state.size
        return result

    def _extend_branch(
        self, branch: Branch | None, generation: int, draft: Draft[Any], page: MirrorPage
    ) -> Branch:
        """Add the leaves of `draft` to `branch`, which is None at the first page that conflicts."""
        store, start = self._store, draft.base_state.size
        if branch is None:
            size, fork_index = store.heads[generation].size if generation <= store.generation else 0, start
            for index, leaf in zip(range(start, size), draft.leaves, strict=False):
                if leaf.entry != store.read_leaf(generation, index)[0].entry:
                    break
                fork_index = index + 1
            shared_leaves = (store.read_leaf(generation, index)[0] for index in range(start))
            branch = Branch(
                draft.base_state, _list_commands(shared_leaves), fork_index, frozenset(), frozenset()
            )
        releases = branch.releases.union(
            (index, entry)
            for index, leaf in enumerate(draft.leaves, start)
            if index >= branch.fork_index
            and isinstance(entry := SiteLedger.decode_entry(leaf.entry), ReleaseEntry)
        )
        receipts = (parse_statement(note, Receipt).body for note in page.receipts)
        heads = branch.heads.union(
            (TreeHead(each.size, each.root) for each in receipts),
            [TreeHead(draft.state.size, draft.state.frontier.compute_root().hex())],
        )
        command_entries = branch.command_entries + _list_commands(draft.leaves)
        return Branch(draft.state, command_entries, branch.fork_index, releases, heads)

    async def iterate_later_pages(self, chain: RosterChain) -> AsyncIterator[Draft[Any]]:
        """Yield the verified pages that follow the log's last entry in the shard of `chain`."""
        outbound, state = self._replica.outbound, self._store.state
        for generation in range(self._store.generation, chain.roster.generation + 1):
            while (page := await outbound.fetch_mirror_page(chain, generation, state.size)).leaves:
                _verify_page(chain, generation, draft := Draft(state), page)
                yield draft
                state = draft.state
            state = SiteLedger()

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
        if generation != store.generation and find_fork_epoch(
            store.state.roster_notes, draft.state.roster_notes
        ):
            return False
        if generation > store.generation:
            return True
        head = store.heads[generation]
        for index, leaf in zip(range(draft.base_state.size, head.size), draft.leaves, strict=False):
            if leaf.entry != store.read_leaf(generation, index)[0].entry:
                # Witnessed entries stay until a successor has taken over their policy.
                has_ended = generation < chain.roster.generation
                if index < (head.delivered_size if has_ended else head.witnessed_size):
                    return False
                await self.discard_leaves(generation, index)
                break
        return True

    async def _commit_page(
        self, draft: Draft[Any], checkpoint: StoreCheckpoint, receipts: list[StoreReceipt]
    ) -> int:
        """Return the number of leaves that the log lacked."""
        replica, store, generation = self._replica, self._store, checkpoint.generation
        size = store.heads[generation].size if generation <= store.generation else 0
        leaves = draft.leaves[size - draft.base_state.size :]
        if generation < store.generation:
            receipts = _select_verifiable_receipts(store.state.chain, receipts)
            await replica.commit_record(
                ExtendEndedLog(generation, size, leaves, [b""] * len(leaves), checkpoint, receipts)
            )
            return len(leaves)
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


def _list_commands(leaves: Iterable[Leaf]) -> list[CommandEntry]:
    entries = (SiteLedger.decode_entry(leaf.entry) for leaf in leaves)
    return [entry for entry in entries if isinstance(entry, CommandEntry)]
