"""The endpoints that a shard offers to logs and witnesses: deliveries, rosters, and reads of a mirror."""

import asyncio
import contextlib
import logging
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.api import shard
from egressgate.api.log import PAGE_SIZE_BYTES, Empty
from egressgate.api.payloads import Chunks, MissingChunks
from egressgate.api.rosters import ADD_ROSTER, MAX_SUFFIX_LINK_COUNT, ChainRequest
from egressgate.api.witness import (
    READ_KNOWN_CHECKPOINTS,
    READ_KNOWN_CHECKPOINTS_BATCH,
    KnownCheckpoints,
    KnownCheckpointsBatch,
    LogQuery,
    LogQueryBatch,
    build_reply_batch,
)
from egressgate.authorization.admission import SiteAdmission
from egressgate.authorization.link_confirmation import get_confirmation_advice
from egressgate.authorization.missed_revocations import MissedRevocations
from egressgate.errors import (
    AuthorizationError,
    ConflictError,
    EgressGateError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.abandoned_branches import find_witnessed_checkpoint
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.commands import Receipt
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.formats import LOG_FORMAT, LogFeature
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS, Roster
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import select_signature
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.shard.link_rule import LinkRule, select_authority
from egressgate.shard.log_kinds import (
    MirroredLedger,
    authorize_reader,
    verify_delivered_checkpoint,
)
from egressgate.shard.peer_messages import FILES_FEATURE, REVISION_FEATURE, ROSTERS_FEATURE
from egressgate.shard.receipts import find_receipted_prefix
from egressgate.shard.records import (
    AppendModelLeaves,
    MirrorLeaves,
    StoreConflict,
    StoreProposalRevision,
    StoreRosters,
)
from egressgate.shard.removed_sites import decline_payloads, enforce_removal, find_site_removal
from egressgate.shard.replica import ShardReplica
from egressgate.shard.retention import RetentionClock
from egressgate.shard.segments import LoggedFile
from egressgate.shard.snapshot import (
    ERASURE_KEY_PREFIX,
    PROPOSAL_KEY,
    REVISION_KEY,
    TARGETED_KEY,
    MirrorState,
    Snapshot,
)
from egressgate.shard.store import is_replay_costly
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import hash_leaf
from egressgate.tlog.note import parse_note
from egressgate.transport.error_body import OverloadedError
from egressgate.transport.fair_share import FairShare
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from egressgate.transport.timing import MIN_CHUNK_OVERDUE_SECONDS

# Of the roster chains of a log's ended generations, which every merge reads.
MAX_SITE_CHAIN_BYTES = 16 * 2**20

logger = logging.getLogger(__name__)


class _AuthorizedRead(NamedTuple):
    snapshot: Snapshot
    mirror: MirrorState[MirroredLedger] | None
    request_chain: RosterChain
    later_roster_notes: RosterNotes
    is_replica: bool


class SiteEndpoints:
    def __init__(self, replica: ShardReplica, retention: RetentionClock) -> None:
        self.delivery_count = 0  # Those that this replica has answered.
        self._replica = replica
        self._retention = retention
        self._store = replica.store
        self.admission = SiteAdmission(
            replica.settings.vendor_key,
            self._require_loaded,
            self._authorize_site,
            self._find_chain,
            replica.environment,
        )
        self.links = LinkRule(replica)
        self._missed_revocations = MissedRevocations(replica.environment)
        self._start_time_seconds = replica.get_time_seconds()
        self._loaded_keys: set[str] = set()  # Of the sites that were on the disk at the start.
        self._query_share = FairShare()  # By the site that an unsigned query names.
        self._roster_share = FairShare()

    async def admit_stored_signers(self) -> None:
        """Otherwise each gate's first delivery after a start would get 415, and be sent again undeflated."""
        log = self._replica.log
        await log.changes.wait_until(lambda: log.is_loaded)
        for snapshot in self._store.list_changed_snapshots(0):
            if snapshot.chain is not None:
                self.admission.add_signers(snapshot.chain.roster.list_replica_keys(), snapshot.key)
                self._loaded_keys.add(snapshot.key)

    def add_routes(self, router: Router) -> None:
        settings = self._replica.settings
        options = (settings.shard, settings.key, self.admission)
        router.add_signed(shard.DELIVER, self._accept_delivery, *options)
        router.add_signed(shard.READ_MIRROR_HEAD, self._read_head, *options)
        router.add_signed(shard.READ_MIRROR, self._read_page, *options)
        router.add_signed(shard.DELIVER_CHUNKS, self._accept_chunks, *options)
        router.add_signed(shard.STAGE_MODEL_CHUNKS, self._stage_model_chunks, *options)
        router.add_signed(shard.READ_MIRROR_CHUNKS, self._read_chunks, *options)
        router.add_signed(shard.READ_PROPOSAL, self._read_proposal, *options)
        router.add_signed(shard.RAISE_PROPOSAL_REVISION, self._raise_revision, *options)
        router.add_signed(shard.READ_LOG_FORMAT, self._read_log_format, settings.shard, settings.key)
        router.add_signed(ADD_ROSTER, self._add_rosters, settings.shard, settings.key)
        self.links.confirmed_chains.add_routes(router)
        router.add_endpoint(READ_KNOWN_CHECKPOINTS, self._read_known_checkpoints, None)
        router.add_endpoint(READ_KNOWN_CHECKPOINTS_BATCH, self._read_known_batch, None)

    async def confirm_former_chain(self, request: shard.MirrorRequest, signer: VerifierKey) -> RosterChain:
        """Return the chain that admits `signer` as a reader, also if its site has left this shard."""
        notes = request.expand_notes(self._find_chain)
        snapshot, chain = await self._confirm_site(notes, None, accepts_former_site=True)
        authorize_reader(chain, signer)
        await self.links.confirm_signer(chain, snapshot, signer)
        return chain

    async def _add_rosters(self, message: ChainRequest, signer: VerifierKey) -> Empty:
        """Put the links on a majority, whatever the site's quota, and also if it has left this shard."""
        self._replica.log.require_loaded()
        notes = message.expand_notes(self._find_chain)
        chain, shard_name = self.admission.verify_site_chain(notes), self._replica.settings.shard
        snapshot = self._store.get_snapshot(key := chain.enrolment.origin)
        if snapshot.chain is None and all(mirror.shard != shard_name for mirror in chain.list_mirrors()):
            # These links may precede a move to this shard. They are stored once a later page has that move.
            self.links.keep_unconfirmed_chain(chain)
            if len(message.roster_notes) < MAX_SUFFIX_LINK_COUNT:
                raise ConflictError(f"{chain.enrolment.site} is not enrolled on {shard_name}")
            return Empty()
        self._select_chain(notes, snapshot, accepts_former_site=True)
        # Anyone can replay stored links, so a replay does not use the share of new ones.
        size_bytes = sum(map(len, message.roster_notes))
        await self._roster_share.wait_for_turn((key, len(notes) > _count_links(snapshot)), size_bytes)
        snapshot, chain = await self._confirm_site(notes, None, accepts_former_site=True)
        if snapshot.chain is not None and chain.supersedes_branch(snapshot.chain):
            raise ConflictError("the shard keeps its roster branch until the successor log delivers an entry")
        if (start := _count_links(snapshot)) < len(notes):
            if (confirmation := await self.links.confirm_links(chain, snapshot)).link_count < len(notes):
                error = confirmation.build_error(chain)
                if (
                    is_page := len(message.roster_notes) >= MAX_SUFFIX_LINK_COUNT
                    and not confirmation.is_denied
                ):
                    self.links.keep_unconfirmed_chain(chain)
                # After a conflict, a gate sends the links with its entries, which can prove them.
                raise (
                    ConflictError(str(error))
                    if is_page or signer in chain.roster.list_replica_keys()
                    else error
                )
            self._replica.require_feature(ROSTERS_FEATURE)
            for index in range(start, len(notes), MAX_SUFFIX_LINK_COUNT):
                page = StoreRosters(key, index, notes[index : index + MAX_SUFFIX_LINK_COUNT])
                snapshot, _ = await self._confirm_site(
                    notes, self._replica.store_record(page), accepts_former_site=True
                )
        if _count_links(snapshot) < len(notes):
            raise UnavailableError(f"no majority of the shard has stored roster epoch {len(notes) - 1}")
        return Empty()

    async def _accept_delivery(self, delivery: shard.Delivery, signer: VerifierKey) -> shard.MirrorHead:
        # 1. A replica of a log that the vendor enrolled on this shard signed the request.
        roster_notes = delivery.expand_notes(self._find_chain)
        key = verify_chain(roster_notes).enrolment.origin
        self._replica.require_service(key)
        chain = self._select_chain(roster_notes, snapshot := self._store.get_snapshot(key))
        select_authority(chain, snapshot, signer).authorize_replica(signer)
        origin = chain.enrolment.format_origin(delivery.generation)
        await enforce_removal(self._replica, key)

        # 2. Usually the leaves extend this replica's mirror, and one round trip puts them on a majority. A
        #    crash before its end leaves them on some replicas, from which the others copy them.
        record = None
        with contextlib.suppress(VerificationError):
            record = await self._store_leaves(delivery, chain, origin)
        snapshot, chain = await self._confirm_site(roster_notes, record)

        # 3. This replica may have been behind, so only the majority's state can justify an answer.
        select_authority(chain, snapshot, signer).authorize_replica(signer)
        await self._refuse_conflict(chain, mirror := snapshot.find_mirror(origin), delivery)
        if _continues_mirror(delivery, mirror):
            record = await self._store_leaves(delivery, chain, origin)
            snapshot = await self._replica.confirm_state(key, record)
            await self._refuse_conflict(chain, mirror := snapshot.find_mirror(origin), delivery)
        await enforce_removal(self._replica, key)  # A majority needs the facts of `decline_payloads`.
        self.delivery_count += 1
        return await self._build_head(snapshot, mirror)

    async def _accept_chunks(
        self, delivery: shard.ChunkDelivery, signer: VerifierKey
    ) -> shard.ChunkDeliveryReply:
        """A file without a stored entry could be a second draw of noise, so the leaf comes first."""
        read = await self._read_mirror(delivery, signer, confirms_signer=False)  # The leaf has their digests.
        if not read.is_replica:
            raise AuthorizationError("only a replica of the log may deliver chunks")
        if (
            logged := self._store.segments.find_file(read.mirror, delivery.index, delivery.file_index)
        ) is None:
            raise NotFoundError(f"the mirror has no entry {delivery.index} with a file {delivery.file_index}")
        if logged.is_erased or not read.snapshot.is_file_needed(delivery.generation, delivery.index):
            return shard.ChunkDeliveryReply(indexes=[])
        if self._store.files.open_store(logged.key).has_file(logged.file):
            await self._replica.file_quorum.require_copies(
                read.snapshot, logged.generation, logged.leaf_index
            )
        self._replica.quota.reserve_upload(logged.key, (logged.generation, logged.leaf_index))
        missing = await self._replica.file_repairer.accept_upload(logged, delivery.start, delivery.data)
        head = None if missing else await self._read_completed_head(logged.key, delivery, signer)
        return shard.ChunkDeliveryReply(indexes=missing, head=head)

    async def _read_completed_head(
        self, key: str, request: shard.MirrorRequest, signer: VerifierKey
    ) -> shard.MirrorHead | None:
        """Return None if further files must follow, or if a longer wait would make the gate repeat chunks."""
        with contextlib.suppress(EgressGateError, TimeoutError):
            self._replica.log.require_loaded()
            if not self._store.files.list_missing_rows(key, request.generation):
                async with asyncio.timeout(MIN_CHUNK_OVERDUE_SECONDS / 2):
                    return await self._read_head(request, signer)
        return None

    async def _stage_model_chunks(
        self, delivery: shard.ModelChunkDelivery, signer: VerifierKey
    ) -> MissingChunks:
        read = await self._read_mirror(delivery, signer)
        if not (read.is_replica and read.request_chain.enrolment.is_model_log):
            raise AuthorizationError("only a replica of the model log may send a file before its entry")
        logged = LoggedFile(read.snapshot.key, delivery.generation, delivery.index, delivery.file)
        stager = self._replica.model_file_stager
        return MissingChunks(indexes=await stager.write_chunks(logged, delivery.start, delivery.data))

    async def _read_chunks(self, request: shard.MirrorChunksRequest, signer: VerifierKey) -> Chunks:
        read = await self._read_mirror(request, signer, accepts_former_site=True, reads_payloads=True)
        logged = self._store.segments.find_file(read.mirror, request.index, request.file_index)
        if logged is None or request.end > logged.file.chunk_count:  # The mirror may hold another branch.
            return Chunks(data=b"")
        return Chunks(
            data=await self._replica.file_repairer.read_chunks(logged, range(request.start, request.end))
        )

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
        await self.links.confirm_delivery(chain, replay.ledger.chain, snapshot, delivery)
        self._replica.log.require_loaded()
        if self._store.find_mirror(origin) is not mirror:
            raise UnavailableError(f"the mirror of {origin} changed while its new rosters were confirmed")
        # 5. A new roster keeps the log within its share of a reply to the operator.
        _check_chain_size(self._store.get_snapshot(chain.enrolment.origin), replay.ledger.chain)
        # 6. Every replica can store the leaves' payload files.
        if replay.file_rows:
            self._replica.require_feature(FILES_FEATURE)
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
        if is_evidence and _is_witnessed(await self.links.select_confirmed_chain(chain, snapshot), delivery):
            logger.warning(
                "%s sent a witnessed checkpoint that conflicts with its mirror", chain.enrolment.site
            )
            await self._replica.confirm_state(chain.enrolment.origin, self._replica.store_record(conflict))
        raise VerificationError(
            "checkpoint-root",
            f"the checkpoint of size {checkpoint.size} does not match the mirror of size {size}",
        )

    async def _read_head(self, request: shard.MirrorRequest, signer: VerifierKey) -> shard.MirrorHead:
        # The checkpoint is public, and a gate reads it before it delivers the entries that prove its keys.
        read = await self._read_mirror(request, signer, accepts_read_grant=True, confirms_signer=False)
        # A replica's log may be a prefix of its own generation's mirror, so no head shows a lost successor.
        known_generation = read.request_chain.roster.generation
        mirrored_generation = (read.snapshot.mirrored_chain or read.request_chain).roster.generation
        if read.is_replica and request.generation <= known_generation < mirrored_generation:
            raise ConflictError(f"the mirror holds generation {mirrored_generation}, which the log lacks")
        head = await self._build_head(read.snapshot, read.mirror)
        return replace(head, later_roster_notes=read.later_roster_notes)

    async def _read_page(self, request: shard.MirrorReadRequest, signer: VerifierKey) -> shard.MirrorPage:
        read = await self._read_mirror(
            request, signer, accepts_former_site=True, accepts_read_grant=True, reads_payloads=True
        )
        mirror = read.mirror
        sizes = await self._replica.file_quorum.confirm_sizes(read.snapshot)
        # A refilled log keeps one checkpoint of each page, so each may have to fit one delivery later.
        max_size_bytes = shard.MAX_RANGE_BYTES if read.is_replica else PAGE_SIZE_BYTES
        leaves: list[Leaf] = []
        receipts: list[str] = []
        checkpoint, size_bytes = None, 0
        for segment in self._store.segments.iterate_segments(mirror, request.start) if mirror else ():
            size_bytes += segment.record_size_bytes
            if leaves and size_bytes > max_size_bytes:
                break
            record = self._store.segments.read_segment(segment)
            leaves += record.leaves[max(request.start - record.start, 0) :]
            checkpoint = record.checkpoint
            if segment.end <= sizes[record.origin].majority:
                receipts.append(
                    self._sign_receipt(
                        read.snapshot, parse_checkpoint(parse_note(checkpoint).text), record.time
                    )
                )
        return shard.MirrorPage(
            leaves=self._store.segments.strip_leaves(mirror, request.start, leaves) if mirror else [],
            checkpoint=checkpoint,
            receipts=receipts,
            later_roster_notes=read.later_roster_notes,
        )

    async def _read_proposal(self, request: shard.MirrorRequest, signer: VerifierKey) -> shard.Proposal:
        """Return the newest proposal to the site, with only the signature of the key that it trusts."""
        chain = (await self._read_mirror(request, signer)).request_chain
        fleet = (await self._replica.confirm_state(PROPOSAL_KEY)).proposal
        own = (await self._replica.confirm_state(TARGETED_KEY)).targeted.find_proposal(chain.enrolment.origin)
        record = own if own and (fleet is None or fleet.time < own.time) else fleet
        vendor_key = list_vendor_keys(chain)[-1]
        if record is None or (note := select_signature(record.proposal, vendor_key)) is None:
            return shard.Proposal(proposal=None, plan=None)
        return shard.Proposal(proposal=note, plan=record.plan)

    async def _raise_revision(
        self, request: shard.RevisionRequest, signer: VerifierKey
    ) -> shard.RevisionReply:
        read = await self._read_mirror(request, signer)
        if not (read.is_replica and read.request_chain.enrolment.is_model_log):
            raise AuthorizationError("only a replica of the model log may raise the proposal revision")
        record = None
        if request.revision > self._store.totals.proposal_revision:
            # A revision follows the time in seconds. This limit grows, so no stolen key can use the last one.
            if request.revision > (max_revision := 1000 * self._replica.get_time_seconds()):
                raise UnavailableError(
                    f"revision {request.revision} exceeds the present limit of {max_revision}"
                )
            self._replica.require_feature(REVISION_FEATURE)
            record = self._replica.store_record(StoreProposalRevision(request.revision))
        heads = (await self._replica.confirm_state(REVISION_KEY, record)).heads
        return shard.RevisionReply(revision=heads[0].size if heads else 0)

    async def _read_log_format(self, _request: Empty, _signer: VerifierKey) -> shard.LogFormat:
        return shard.LogFormat(log_format=LOG_FORMAT)

    async def _read_known_checkpoints(self, query: LogQuery, _: Request) -> KnownCheckpoints:
        """Answer without a majority: the witness that asks verifies each checkpoint."""
        self._replica.log.require_loaded()
        mirror = self._store.find_mirror(query.origin)
        snapshot = self._store.get_snapshot(mirror.ledger.chain.enrolment.origin if mirror else query.origin)
        branch = self.links.confirmed_chains.find_branch(snapshot)  # The witnesses then accept its successor.
        chain = branch if branch and not branch.ends_with_read_grant else snapshot.chain
        if chain is not None and chain.enrolment.is_model_log:
            mirror = None  # Its checkpoints are not witnessed, and any site could ask.
        reply = KnownCheckpoints(
            roster_notes=chain.notes if chain else (), checkpoints=[mirror.checkpoint] if mirror else []
        )
        if chain is not None:
            self._query_share.refuse_debtor(chain.enrolment.origin)
            self._query_share.charge_client(chain.enrolment.origin, reply.count_bytes(), request_count=1)
        return reply

    async def _read_known_batch(self, batch: LogQueryBatch, request: Request) -> KnownCheckpointsBatch:
        replies: dict[LogQuery, KnownCheckpoints] = {}
        for query in batch.queries:
            with contextlib.suppress(OverloadedError):
                replies[query] = await self._read_known_checkpoints(query, request)
        return build_reply_batch(map(replies.get, batch.queries))

    async def _read_mirror(
        self,
        request: shard.MirrorRequest,
        signer: VerifierKey,
        *,
        accepts_former_site: bool = False,
        accepts_read_grant: bool = False,
        confirms_signer: bool = True,
        reads_payloads: bool = False,
    ) -> _AuthorizedRead:
        """Return the requested log as a majority holds it, if that state's roster admits `signer`."""
        request_chain = verify_chain(request.expand_notes(self._find_chain))
        if reads_payloads:  # This replica may have missed an erasure that no entry holds.
            await self._replica.confirm_state(ERASURE_KEY_PREFIX + request_chain.enrolment.origin)
        snapshot, chain = await self._confirm_site(
            request_chain.notes, None, accepts_former_site, accepts_read_grant
        )
        authority = select_authority(chain, snapshot, signer)
        if not (is_replica := signer in authority.roster.list_replica_keys()):
            self._select_chain(chain.notes, snapshot)  # Only a recovery needs a former shard's copy.
        authorize_reader(authority, signer)
        if confirms_signer:
            await self.links.confirm_signer(authority, snapshot, signer, is_refill=accepts_former_site)
        mirror = snapshot.find_mirror(chain.enrolment.format_origin(request.generation))
        if reads_payloads and snapshot.mirrors:
            # A gate reads the rosters with an empty page, and must not overlook a branch that it cannot read.
            size = mirror.ledger.size if mirror else 0
            is_probe = is_replica and isinstance(request, shard.MirrorReadRequest) and request.start >= size
            fails_closed = not is_probe and self._may_lack_revocation(snapshot, signer)
            await self._missed_revocations.check_reader(
                authority,
                signer,
                get_confirmation_advice(chain),
                fails_closed=fails_closed,
                # A gate's refill must not depend on the operator while its own witnesses run.
                needs_answer=fails_closed and not is_replica and self._predates_loss(snapshot),
                recovery_chain=chain if is_replica else None,
                repeats_check=not is_replica,  # A recovery may need a replica key of the superseded branch.
            )
            await self._retention.advance_sites([snapshot.key])
        later_notes = chain.notes[len(request_chain.notes) :] if request.roster_base else ()
        return _AuthorizedRead(snapshot, mirror, request_chain, later_notes, is_replica)

    def _may_lack_revocation(self, snapshot: Snapshot, signer: VerifierKey) -> bool:
        """Return whether the site's mirror may be from a backup, and nobody has confirmed it since the start.

        A checkpoint covers every roster that precedes its cosignatures. The operator confirms a recovery that
        has lost the witnesses.
        """
        if self.links.confirmed_chains.is_unrevoked(snapshot.key, signer):
            return False
        if _is_witnessed_after(snapshot, start_time := self._start_time_seconds):
            return False
        # An emptied replica may have copied the mirror from a restored one.
        return snapshot.key in self._loaded_keys or self._read_first_time(snapshot) < start_time

    def _predates_loss(self, snapshot: Snapshot) -> bool:
        """Return whether a restore or a majority's reboot may have shortened the mirror of an open site.

        A closed or removed site gets no later checkpoint, which would end a refusal.
        """
        loss_time, ledger = self._replica.loss_record.time_seconds, snapshot.mirrors[-1].ledger
        return (
            loss_time is not None
            and isinstance(ledger, SiteLedger)
            and not (ledger.is_closed or find_site_removal(self._replica, snapshot.key))
            and not _is_witnessed_after(snapshot, loss_time)
            and self._read_first_time(snapshot) <= loss_time
        )

    def _read_first_time(self, snapshot: Snapshot) -> int:
        segments = self._store.segments
        return segments.read_segment(next(segments.iterate_segments(snapshot.mirrors[0], 0))).time

    def _find_chain(self, key: str) -> RosterChain | None:
        self._replica.require_service(key)
        return self.links.find_named_chain(self._store.get_snapshot(key))

    async def _confirm_site(
        self,
        roster_notes: RosterNotes,
        record: bytes | None,
        accepts_former_site: bool = False,
        accepts_read_grant: bool = False,
    ) -> tuple[Snapshot, RosterChain]:
        key = verify_chain(roster_notes).enrolment.origin
        snapshot = await self._replica.confirm_state(key, record)
        return snapshot, self._select_chain(roster_notes, snapshot, accepts_former_site, accepts_read_grant)

    async def _require_loaded(self) -> None:
        self._replica.log.require_loaded()

    def _authorize_site(self, roster_notes: RosterNotes, signer: VerifierKey) -> str:
        """Refuse an unlisted `signer` from local state, before it causes traffic between the replicas."""
        key = verify_chain(roster_notes).enrolment.origin
        snapshot = self._store.get_snapshot(key)
        chain = self._select_chain(roster_notes, snapshot, accepts_former_site=True, accepts_read_grant=True)
        authorize_reader(select_authority(chain, snapshot, signer), signer)
        return key

    def _select_chain(
        self,
        roster_notes: RosterNotes,
        snapshot: Snapshot,
        accepts_former_site: bool = False,
        accepts_read_grant: bool = False,
    ) -> RosterChain:
        settings = self._replica.settings
        chain = verify_chain(roster_notes)
        if not self._replica.environment.get_revocations().is_enrolled(chain.enrolment, settings.vendor_key):
            raise AuthorizationError(f"the vendor of {settings.shard} did not enrol {chain.enrolment.site}")
        if snapshot.chain is not None and not chain.supersedes_branch(snapshot.chain):
            if accepts_read_grant and chain.may_read_branch(snapshot.chain):
                return chain
            chain = chain.select_longer(snapshot.chain)
        if accepts_former_site and snapshot.chain is not None:
            return chain  # Also before a move here: the first pages of links name only other shards.
        # A site is served until this shard has stored its move, so that a later replica key can deliver it.
        mirrors = [chain.enrolment.mirror, (snapshot.chain or chain).enrolment.mirror]
        if accepts_former_site:
            mirrors += chain.list_mirrors()
        if not any(mirror and mirror.shard == settings.shard for mirror in mirrors):
            raise AuthorizationError(f"{chain.enrolment.site} is not enrolled on {settings.shard}")
        return chain

    async def _build_head(self, snapshot: Snapshot, mirror: MirrorState[LogState] | None) -> shard.MirrorHead:
        if mirror is None:
            return shard.MirrorHead(size=0, checkpoint=None, receipt=None)
        head = shard.MirrorHead(size=mirror.ledger.size, checkpoint=mirror.checkpoint, receipt=None)
        sizes = (await self._replica.file_quorum.confirm_sizes(snapshot))[mirror.origin]
        if sizes.majority == head.size:
            return replace(
                head,
                receipt=self._sign_receipt(snapshot, mirror.ledger.build_checkpoint(), mirror.receipt_time),
            )
        prefix = find_receipted_prefix(self._store.segments, mirror, sizes.majority)
        if prefix.size:
            checkpoint = parse_checkpoint(parse_note(prefix.checkpoint).text)
            head = replace(head, receipt=self._sign_receipt(snapshot, checkpoint, prefix.time))
        needed_indexes = self._replica.file_quorum.list_needed_indexes(snapshot.key, mirror.generation, sizes)
        indexes = tuple(index for index in needed_indexes if index < head.size)
        return replace(
            head, receipted_size=prefix.size, missing_indexes=indexes[: shard.MAX_MISSING_INDEX_COUNT]
        )

    def _sign_receipt(self, snapshot: Snapshot, head: Checkpoint, time_seconds: int) -> str:
        """The time is the stored record's. Replicas differ in it only if each took the delivery itself."""
        receipt = Receipt(origin=head.origin, size=head.size, root=head.root.hex(), time=time_seconds)
        if self._store.erasures.is_known(snapshot.key) and (mirror := snapshot.find_mirror(head.origin)):
            start = self._store.erasures.get_selection(snapshot.key, mirror.generation).declined_start
            newest_ledger = snapshot.list_site_mirrors()[-1].ledger
            if start is not None and start < head.size and newest_ledger.supports_feature(LogFeature.ERASURE):
                receipt = replace(receipt, declined_start=start)
        return receipt.sign_note(self._replica.settings.key)


def _is_witnessed_after(snapshot: Snapshot, time_seconds: int) -> bool:
    mirror = snapshot.mirrors[-1]
    roster: Roster = mirror.ledger.chain.roster
    witnessed_time = roster.find_reached_time(roster.read_cosignatures(parse_note(mirror.checkpoint)))
    return witnessed_time > time_seconds + CLOCK_TOLERANCE_SECONDS


def _count_links(snapshot: Snapshot) -> int:
    return len(snapshot.chain.notes) if snapshot.chain else 0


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
