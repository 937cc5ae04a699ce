"""The endpoints that a shard offers to logs and witnesses: deliveries, and reads of a log's own mirror."""

import asyncio
import functools
import logging
from collections import defaultdict

from msgspec.structs import replace

from egressgate.api import shard
from egressgate.api.admission import SiteAdmission
from egressgate.api.log import PAGE_SIZE_BYTES, Empty
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, KnownCheckpoints, LogQuery
from egressgate.errors import AuthorizationError, VerificationError
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.commands import Receipt
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.ledger.site_ledger import LOG_FORMAT
from egressgate.shard.log_kinds import (
    authorize_reader,
    refuse_ended_generation,
    verify_delivered_checkpoint,
)
from egressgate.shard.records import AppendLeaves, AppendModelLeaves, StoreConflict, replay_leaves
from egressgate.shard.replica import ShardReplica
from egressgate.shard.store import MirrorState, is_new_conflict
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import hash_leaf
from egressgate.tlog.note import parse_note
from egressgate.transport.interfaces import Request
from egressgate.transport.rpc import Router

_CACHED_RECEIPT_COUNT = 8192

logger = logging.getLogger(__name__)


class SiteEndpoints:
    def __init__(self, replica: ShardReplica) -> None:
        self._replica = replica
        self._store = replica.store
        # One lock for each enrolled site. Deliveries of different sites run concurrently and share syncs.
        self._delivery_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._sign_receipt = functools.lru_cache(_CACHED_RECEIPT_COUNT)(self._sign_uncached_receipt)

    def add_routes(self, router: Router) -> None:
        replica, settings = self._replica, self._replica.settings
        admission = SiteAdmission(
            settings.vendor_key, replica.require_leadership, self._authorize_site, replica.run_in_worker
        )
        options = (settings.shard, settings.key, admission)
        router.add_signed(shard.DELIVER, self._accept_delivery, *options)
        router.add_signed(shard.READ_MIRROR_HEAD, self._read_head, *options)
        router.add_signed(shard.READ_MIRROR, self._read_page, *options)
        router.add_signed(shard.READ_PROPOSAL, self._read_proposal, *options)
        router.add_signed(shard.READ_LOG_FORMAT, self._read_log_format, settings.shard, settings.key)
        router.add_endpoint(READ_KNOWN_CHECKPOINTS, self._read_known_checkpoints, None)

    async def _accept_delivery(self, delivery: shard.Delivery, signer: VerifierKey) -> shard.MirrorHead:
        await self._replica.require_leadership()
        # 1. A current replica of a log that the vendor enrolled on this shard signed the request.
        chain = self._select_chain(delivery.roster_notes)
        chain.authorize_replica(signer)
        origin = chain.enrolment.format_origin(delivery.generation)
        note = parse_note(delivery.checkpoint)
        async with self._delivery_locks[chain.enrolment.origin]:
            mirror = self._store.find_mirror(origin)
            record_type = AppendModelLeaves if chain.enrolment.is_model_log else AppendLeaves
            ledger = mirror.ledger if mirror else record_type.ledger_type()
            if delivery.start != ledger.size or not delivery.leaves:
                # An overlap stores nothing either: its sender lacks the head's receipt, which is repeated
                # only while it is the newest. No commit shows that this replica still leads.
                await self._refuse_conflict(chain, mirror, delivery)
                await self._replica.confirm_leadership()
                return self._build_head(origin)
            time_seconds = self._replica.get_time_seconds()
            record = record_type(origin, ledger.size, time_seconds, delivery.checkpoint, delivery.leaves)
            try:
                # 2. Each new leaf has its payload and obeys the ledger's rules.
                replay = replay_leaves(ledger, record)
                # 3. The leaves lead to the root of a checkpoint that the log's quorums signed.
                verify_delivered_checkpoint(chain, replay.ledger, note)
            except VerificationError:
                await self._refuse_conflict(chain, mirror, delivery)
                raise
            # 4. The log is the named generation of the signer's own site.
            chain.select_longer(replay.ledger.chain)
            if replay.ledger.chain.roster.origin != origin:
                raise VerificationError("checkpoint-origin", f"the leaves are not those of {origin}")
            # A slow clock here must not date the receipt before its leaves.
            record = replace(record, time=max(time_seconds, replay.ledger.time))
            # 5. A crash before this commit leaves nothing, and one after it leaves all that a receipt needs.
            with self._store.reuse_replay(record, replay):
                await self._replica.commit_record(record)
            return self._build_head(origin)

    async def _refuse_conflict(
        self, chain: RosterChain, mirror: MirrorState[LogState] | None, delivery: shard.Delivery
    ) -> None:
        """Raise if the delivery's checkpoint contradicts the mirror, and keep it if it is witnessed."""
        if mirror is None or delivery.start > mirror.ledger.size or delivery.checkpoint == mirror.checkpoint:
            return
        checkpoint = parse_checkpoint(parse_note(delivery.checkpoint).text)
        origin, size = mirror.ledger.chain.roster.origin, mirror.ledger.size
        if checkpoint.size <= size:
            expected = Checkpoint(origin, checkpoint.size, self._store.compute_root(mirror, checkpoint.size))
        else:
            frontier = mirror.ledger.frontier.copy()
            for leaf in delivery.leaves[size - delivery.start :]:
                frontier.append(hash_leaf(leaf.entry))
            expected = Checkpoint(origin, frontier.size, frontier.compute_root())
        if checkpoint == expected:
            return
        is_evidence = (checkpoint.origin, checkpoint.size) == (expected.origin, expected.size)
        if is_evidence and is_new_conflict(mirror, delivery.checkpoint) and _is_witnessed(chain, delivery):
            logger.warning(
                "%s sent a witnessed checkpoint that conflicts with its mirror", chain.enrolment.site
            )
            await self._replica.commit_record(StoreConflict(origin, delivery.checkpoint))
        raise VerificationError(
            "checkpoint-root",
            f"the checkpoint of size {checkpoint.size} does not match the mirror of size {size}",
        )

    async def _read_head(self, request: shard.MirrorRequest, signer: VerifierKey) -> shard.MirrorHead:
        origin = await self._authorize_read(request, signer)
        refuse_ended_generation(self._select_chain(request.roster_notes), request, signer)
        return self._build_head(origin)

    async def _read_page(self, request: shard.MirrorReadRequest, signer: VerifierKey) -> shard.MirrorPage:
        origin = await self._authorize_read(request, signer)
        mirror = self._store.find_mirror(origin)
        leaves: list[Leaf] = []
        receipts: list[str] = []
        checkpoint, size_bytes = None, 0
        for segment in self._store.iterate_segments(mirror, request.start) if mirror else ():
            size_bytes += segment.record_size_bytes
            if leaves and size_bytes > PAGE_SIZE_BYTES:
                break
            record = self._store.read_segment(segment)
            leaves += record.leaves[max(request.start - record.start, 0) :]
            checkpoint = record.checkpoint
            receipts.append(self._sign_receipt(parse_checkpoint(parse_note(checkpoint).text), record.time))
        return shard.MirrorPage(leaves=leaves, checkpoint=checkpoint, receipts=receipts)

    async def _read_proposal(self, request: shard.MirrorRequest, signer: VerifierKey) -> shard.Proposal:
        await self._authorize_read(request, signer)
        if (record := self._store.totals.proposal) is None:
            return shard.Proposal(proposal=None, plan=None)
        return shard.Proposal(proposal=record.proposal, plan=record.plan)

    async def _read_log_format(self, _request: Empty, _signer: VerifierKey) -> shard.LogFormat:
        return shard.LogFormat(log_format=LOG_FORMAT)

    async def _read_known_checkpoints(self, query: LogQuery, _: Request) -> KnownCheckpoints:
        mirror = self._store.find_mirror(query.origin)
        chain = self._store.find_chain(mirror.ledger.chain.enrolment.origin if mirror else query.origin)
        if chain is not None and chain.enrolment.is_model_log:
            chain = mirror = None  # Its checkpoints are not witnessed, and any site could ask.
        return KnownCheckpoints(
            roster_notes=chain.notes if chain else (), checkpoints=[mirror.checkpoint] if mirror else []
        )

    async def _authorize_read(self, request: shard.MirrorRequest, signer: VerifierKey) -> str:
        """Return the origin of the requested log, once the store is current."""
        await self._replica.confirm_leadership()
        chain = self._select_chain(request.roster_notes)
        authorize_reader(chain, signer)
        return chain.enrolment.format_origin(request.generation)

    def _authorize_site(self, roster_notes: RosterNotes, signer: VerifierKey) -> str:
        chain = self._select_chain(roster_notes)
        authorize_reader(chain, signer)
        return chain.enrolment.origin

    def _select_chain(self, roster_notes: RosterNotes) -> RosterChain:
        settings = self._replica.settings
        chain = verify_chain(roster_notes)
        if chain.enrolment.vendor_key != settings.vendor_key:
            raise AuthorizationError(f"the vendor of {settings.shard} did not enrol {chain.enrolment.site}")
        chain = chain.select_longer(self._store.find_chain(chain.enrolment.origin) or chain)
        if chain.enrolment.mirror is None or chain.enrolment.mirror.shard != settings.shard:
            raise AuthorizationError(f"{chain.enrolment.site} is not enrolled on {settings.shard}")
        return chain

    def _build_head(self, origin: str) -> shard.MirrorHead:
        if (mirror := self._store.find_mirror(origin)) is None:
            return shard.MirrorHead(size=0, checkpoint=None, receipt=None)
        receipt = self._sign_receipt(mirror.ledger.build_checkpoint(), mirror.receipt_time)
        return shard.MirrorHead(size=mirror.ledger.size, checkpoint=mirror.checkpoint, receipt=receipt)

    def _sign_uncached_receipt(self, head: Checkpoint, time_seconds: int) -> str:
        """Ed25519 is deterministic and the time is committed, so every replica signs the same bytes."""
        receipt = Receipt(origin=head.origin, size=head.size, root=head.root.hex(), time=time_seconds)
        return receipt.sign_note(self._replica.settings.key)


def _is_witnessed(chain: RosterChain, delivery: shard.Delivery) -> bool:
    """Return whether the quorums of any roster of the delivery's generation signed its checkpoint."""
    note = parse_note(delivery.checkpoint)
    for roster in chain.rosters:
        if roster.generation == delivery.generation:
            try:
                roster.verify_checkpoint(note)
            except VerificationError:
                continue
            return True
    return False
