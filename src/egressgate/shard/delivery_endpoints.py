"""The endpoints at which a log writes to its shard: its leaves, and the model log's proposal revision."""

import contextlib
import logging

from msgspec.structs import replace

from egressgate.api import shard
from egressgate.errors import (
    AuthorizationError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.abandoned_branches import find_witnessed_checkpoint
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import LogState
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.link_rule import select_authority
from egressgate.shard.log_kinds import (
    verify_delivered_checkpoint,
)
from egressgate.shard.mirror_heads import MirrorHeads
from egressgate.shard.records import (
    AppendModelLeaves,
    MirrorLeaves,
    StoreConflict,
    StoreProposalRevision,
)
from egressgate.shard.removed_sites import decline_payloads, enforce_removal
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.snapshot import (
    REVISION_KEY,
    MirrorState,
    Snapshot,
)
from egressgate.shard.store import is_replay_costly
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import hash_leaf
from egressgate.tlog.note import parse_note
from egressgate.transport.router import Router

# Of the roster chains of a log's ended generations, which every merge reads.
MAX_SITE_CHAIN_BYTES = 16 * 2**20

logger = logging.getLogger(__name__)


class DeliveryEndpoints:
    def __init__(self, replica: ShardReplica, access: SiteAccess, heads: MirrorHeads) -> None:
        self.delivery_count = 0  # Those that this replica has answered.
        self._replica = replica
        self._store = replica.store
        self._access = access
        self._heads = heads

    def add_routes(self, router: Router) -> None:
        settings = self._replica.settings
        options = (settings.shard, settings.key, self._access.admission)
        router.add_signed(shard.DELIVER, self._accept_delivery, *options)
        router.add_signed(shard.RAISE_PROPOSAL_REVISION, self._raise_revision, *options)

    async def _accept_delivery(self, delivery: shard.Delivery, signer: VerifierKey) -> shard.MirrorHead:
        # 1. A replica of a log that the vendor enrolled on this shard signed the request.
        roster_notes = delivery.expand_notes(self._access.find_chain)
        key = verify_chain(roster_notes).enrolment.origin
        self._replica.require_service(key)
        chain = self._access.select_chain(roster_notes, snapshot := self._store.get_snapshot(key))
        select_authority(chain, snapshot, signer).authorize_replica(signer)
        origin = chain.enrolment.format_origin(delivery.generation)
        await enforce_removal(self._replica, key)

        # 2. Usually the leaves extend this replica's mirror, and one round trip puts them on a majority. A
        #    crash before its end leaves them on some replicas, from which the others copy them.
        record, previous = None, self._store.find_mirror(origin)
        with contextlib.suppress(VerificationError):
            record = await self._store_leaves(delivery, chain, origin)
        snapshot, chain = await self._access.confirm_site(roster_notes, record)

        # 3. This replica may have been behind, so only the majority's state can justify an answer.
        select_authority(chain, snapshot, signer).authorize_replica(signer)
        await self._refuse_conflict(chain, mirror := snapshot.find_mirror(origin), delivery)
        if _continues_mirror(delivery, mirror):
            record = await self._store_leaves(delivery, chain, origin)
            snapshot = await self._replica.confirm_state(key, record)
            await self._refuse_conflict(chain, mirror := snapshot.find_mirror(origin), delivery)
        await enforce_removal(self._replica, key)  # A majority needs the facts of `decline_payloads`.
        self.delivery_count += 1
        is_extended = record and previous and mirror and previous.log_id == mirror.log_id
        return await self._heads.build_head(snapshot, mirror, previous if is_extended else None)

    async def _store_leaves(self, delivery: shard.Delivery, chain: RosterChain, origin: str) -> bytes | None:
        """Verify the leaves and append them to this replica. Return their record, if they fit."""
        if not _continues_mirror(delivery, self._store.find_mirror(origin)):
            return None
        if not chain.enrolment.is_model_log:
            size_bytes = sum([len(leaf.entry) + len(leaf.payload) for leaf in delivery.leaves])
            snapshot = self._store.get_snapshot(chain.enrolment.origin)
            self._replica.quota.check_delivery(snapshot, size_bytes)
        record_type = AppendModelLeaves if chain.enrolment.is_model_log else MirrorLeaves
        shard_name = None if delivery.start else self._replica.settings.shard
        record = record_type(origin, delivery.start, 0, delivery.checkpoint, delivery.leaves, shard_name)
        mirror = self._store.find_mirror(origin)
        # 1. The leaves obey the ledger's rules, and lead to the checkpoint's root.
        if not is_replay_costly(record):
            replay = self._store.replay_leaves(record)
        elif _is_witnessed(chain, delivery) and self._store.extends_mirror(record):
            replay = await self._store.replay_in_steps(record)
        else:
            raise VerificationError("checkpoint-root", "the leaves do not lead to a witnessed checkpoint")
        # 2. The log's quorums signed the checkpoint.
        verify_delivered_checkpoint(chain, replay.ledger, delivery.checkpoint)
        # 3. The log is the named generation of the signer's own site.
        chain = chain.select_longer(replay.ledger.chain)
        if replay.head.origin != origin:
            raise VerificationError("checkpoint-origin", f"the leaves are not those of {origin}")
        # 4. An owner key alone cannot have made its new rosters.
        snapshot = self._store.get_snapshot(chain.enrolment.origin)
        await self._access.links.confirm_delivery(chain, replay.ledger.chain, snapshot, delivery)
        self._replica.log.require_loaded()
        if self._store.find_mirror(origin) is not mirror:
            raise UnavailableError(f"the mirror of {origin} changed while its new rosters were confirmed")
        # 5. A new roster keeps the log within its share of a reply to the operator.
        _check_chain_size(self._store.get_snapshot(chain.enrolment.origin), replay.ledger.chain)
        if isinstance(replay.ledger, SiteLedger):
            decline_payloads(self._replica, replay.ledger, delivery.start)
            record = replace(record, omitted_indexes=_list_omitted_indexes(delivery))
        # A slow clock here must not date the receipt before its leaves.
        time_seconds = max(self._replica.get_time_seconds(), replay.ledger.time)
        return self._replica.store_record(replace(record, time=time_seconds), replay)

    async def _refuse_conflict(
        self, chain: RosterChain, mirror: MirrorState[LogState] | None, delivery: shard.Delivery
    ) -> None:
        """Raise if the delivery's checkpoint contradicts the mirror, and keep it if it is witnessed."""
        if mirror is None or delivery.start > mirror.ledger.size or delivery.checkpoint == mirror.checkpoint:
            return
        checkpoint = parse_checkpoint(parse_note(delivery.checkpoint).text)
        origin, size = mirror.ledger.chain.roster.origin, mirror.ledger.size
        if checkpoint.size <= size:
            expected = Checkpoint(
                origin, checkpoint.size, self._store.segments.compute_root(mirror, checkpoint.size)
            )
        else:
            frontier = mirror.ledger.frontier.copy()
            for leaf in delivery.leaves[size - delivery.start :]:
                frontier.append(hash_leaf(leaf.entry))
            expected = Checkpoint(origin, frontier.size, frontier.compute_root())
        if checkpoint == expected:
            return
        is_evidence = (checkpoint.origin, checkpoint.size) == (expected.origin, expected.size)
        conflict = StoreConflict(origin, delivery.checkpoint)
        is_evidence = is_evidence and self._store.is_new_record(conflict) and _is_witnessed(chain, delivery)
        snapshot = self._store.get_snapshot(chain.enrolment.origin)
        if is_evidence and _is_witnessed(
            await self._access.links.select_confirmed_chain(chain, snapshot), delivery
        ):
            logger.warning(
                "%s sent a witnessed checkpoint that conflicts with its mirror", chain.enrolment.site
            )
            await self._replica.confirm_state(chain.enrolment.origin, self._replica.store_record(conflict))
        raise VerificationError(
            "checkpoint-root",
            f"the checkpoint of size {checkpoint.size} does not match the mirror of size {size}",
        )

    async def _raise_revision(
        self, request: shard.RevisionRequest, signer: VerifierKey
    ) -> shard.RevisionReply:
        read = await self._access.authorize_read(request, signer)
        if not (read.is_replica and read.request_chain.enrolment.is_model_log):
            raise AuthorizationError("only a replica of the model log may raise the proposal revision")
        record = None
        if request.revision > self._store.totals.proposal_revision:
            # A revision follows the time in seconds. This limit grows, so no stolen key can use the last one.
            if request.revision > (max_revision := 1000 * self._replica.get_time_seconds()):
                raise UnavailableError(
                    f"revision {request.revision} exceeds the present limit of {max_revision}"
                )
            record = self._replica.store_record(StoreProposalRevision(request.revision))
        heads = (await self._replica.confirm_state(REVISION_KEY, record)).heads
        return shard.RevisionReply(revision=heads[0].size if heads else 0)


def _list_omitted_indexes(delivery: shard.Delivery) -> tuple[int, ...]:
    return tuple(
        index
        for index, leaf in enumerate(delivery.leaves, delivery.start)
        if not leaf.payload
        and leaf.entry.startswith(b'{"type":"release"')
        and isinstance(entry := SiteLedger.decode_entry(leaf.entry), ReleaseEntry)
        and not entry.file
    )


def _continues_mirror(delivery: shard.Delivery, mirror: MirrorState[LogState] | None) -> bool:
    """An overlap does not: its sender lacks the head's receipt, which only the head can give."""
    return delivery.start == (mirror.ledger.size if mirror else 0) and bool(delivery.leaves)


def _check_chain_size(snapshot: Snapshot, chain: RosterChain) -> None:
    notes_by_origin = {mirror.origin: mirror.ledger.roster_notes for mirror in snapshot.mirrors}
    if len(notes_by_origin.get(chain.roster.origin, ())) < len(chain.notes):
        notes_by_origin[chain.roster.origin] = chain.notes
        ended_chains = sorted(notes_by_origin.values(), key=len)[:-1]
        size_bytes = sum(len(note.encode()) for notes in ended_chains for note in notes)
        if size_bytes > MAX_SITE_CHAIN_BYTES:
            raise VerificationError(
                "roster-size",
                f"the roster chains of the ended generations have {size_bytes} bytes; "
                f"the limit is {MAX_SITE_CHAIN_BYTES}",
            )


def _is_witnessed(chain: RosterChain, delivery: shard.Delivery) -> bool:
    return find_witnessed_checkpoint(chain, delivery.generation, parse_note(delivery.checkpoint)) is not None
