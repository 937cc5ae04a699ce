"""Builds the head of a mirror, with its receipt and the leaves whose files the shard needs."""

from msgspec.structs import replace

from egressgate.api import shard
from egressgate.errors import (
    ConflictError,
)
from egressgate.ledger.commands import Receipt
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.log_state import LogState
from egressgate.shard.receipts import find_receipted_prefix
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.snapshot import (
    MirrorState,
    Snapshot,
)
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import parse_note


class MirrorHeads:
    def __init__(self, replica: ShardReplica, access: SiteAccess) -> None:
        self._replica = replica
        self._store = replica.store
        self._access = access

    async def read_head(self, request: shard.MirrorRequest, signer: VerifierKey) -> shard.MirrorHead:
        # The checkpoint is public, and a gate reads it before it delivers the entries that prove its keys.
        read = await self._access.authorize_read(
            request, signer, accepts_read_grant=True, confirms_signer=False
        )
        # A replica's log may be a prefix of its own generation's mirror, so no head shows a lost successor.
        known_generation = read.request_chain.roster.generation
        mirrored_generation = (read.snapshot.mirrored_chain or read.request_chain).roster.generation
        if read.is_replica and request.generation <= known_generation < mirrored_generation:
            raise ConflictError(f"the mirror holds generation {mirrored_generation}, which the log lacks")
        head = await self.build_head(read.snapshot, read.mirror)
        return replace(head, later_roster_notes=read.later_roster_notes)

    async def build_head(
        self,
        snapshot: Snapshot,
        mirror: MirrorState[LogState] | None,
        previous: MirrorState[LogState] | None = None,
    ) -> shard.MirrorHead:
        """`previous` is the state that the request's own leaves have extended to `mirror`."""
        if mirror is None:
            return shard.MirrorHead(size=0, checkpoint=None, receipt=None)
        head = shard.MirrorHead(size=mirror.ledger.size, checkpoint=mirror.checkpoint, receipt=None)
        file_quorum = self._replica.file_quorum
        sizes = previous and file_quorum.find_delivered_sizes(snapshot.key, previous)
        prefix_mirror = previous if previous and sizes else mirror  # It spares the reading of a record.
        sizes = sizes or (await file_quorum.confirm_sizes(snapshot))[mirror.origin]
        if sizes.majority == head.size:
            return replace(
                head,
                receipt=self.sign_receipt(snapshot, mirror.ledger.build_checkpoint(), mirror.receipt_time),
            )
        prefix = find_receipted_prefix(self._store.segments, prefix_mirror, sizes.majority)
        if prefix.size:
            checkpoint = parse_checkpoint(parse_note(prefix.checkpoint).text)
            head = replace(head, receipt=self.sign_receipt(snapshot, checkpoint, prefix.time))
        needed_indexes = file_quorum.list_needed_indexes(snapshot.key, mirror.generation, sizes)
        indexes = tuple(index for index in needed_indexes if index < head.size)
        return replace(
            head, receipted_size=prefix.size, missing_indexes=indexes[: shard.MAX_MISSING_INDEX_COUNT]
        )

    def sign_receipt(self, snapshot: Snapshot, head: Checkpoint, time_seconds: int) -> str:
        """The time is the stored record's. Replicas differ in it only if each took the delivery itself."""
        receipt = Receipt(origin=head.origin, size=head.size, root=head.root.hex(), time=time_seconds)
        if self._store.erasures.is_known(snapshot.key) and (mirror := snapshot.find_mirror(head.origin)):
            start = self._store.erasures.get_selection(snapshot.key, mirror.generation).declined_start
            newest_ledger = snapshot.list_site_mirrors()[-1].ledger
            if start is not None and start < head.size and newest_ledger.supports_feature(LogFeature.ERASURE):
                receipt = replace(receipt, declined_start=start)
        return receipt.sign_note(self._replica.settings.key)
