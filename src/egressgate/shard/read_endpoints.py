"""The endpoints at which a log and its auditors read its mirror, and the vendor's proposal."""

from egressgate.api import shard
from egressgate.api.log import PAGE_SIZE_BYTES, Empty
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.statement import select_signature
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.shard.mirror_heads import MirrorHeads
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.snapshot import (
    PROPOSAL_KEY,
    TARGETED_KEY,
)
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import parse_note
from egressgate.transport.router import Router


class MirrorReadEndpoints:
    def __init__(self, replica: ShardReplica, access: SiteAccess, heads: MirrorHeads) -> None:
        self._replica = replica
        self._store = replica.store
        self._access = access
        self._heads = heads

    def add_routes(self, router: Router) -> None:
        settings = self._replica.settings
        options = (settings.shard, settings.key, self._access.admission)
        router.add_signed(shard.READ_MIRROR_HEAD, self._heads.read_head, *options)
        router.add_signed(shard.READ_MIRROR, self._read_page, *options)
        router.add_signed(shard.READ_PROPOSAL, self._read_proposal, *options)
        router.add_signed(shard.READ_LOG_FORMAT, self._read_log_format, settings.shard, settings.key)

    async def _read_page(self, request: shard.MirrorReadRequest, signer: VerifierKey) -> shard.MirrorPage:
        read = await self._access.authorize_read(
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
                    self._heads.sign_receipt(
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
        chain = (await self._access.authorize_read(request, signer)).request_chain
        fleet = (await self._replica.confirm_state(PROPOSAL_KEY)).proposal
        own = (await self._replica.confirm_state(TARGETED_KEY)).targeted.find_proposal(chain.enrolment.origin)
        record = own if own and (fleet is None or fleet.time < own.time) else fleet
        vendor_key = list_vendor_keys(chain)[-1]
        if record is None or (note := select_signature(record.proposal, vendor_key)) is None:
            return shard.Proposal(proposal=None, plan=None)
        return shard.Proposal(proposal=note, plan=record.plan)

    async def _read_log_format(self, _request: Empty, _signer: VerifierKey) -> shard.LogFormat:
        return shard.LogFormat(log_format=LOG_FORMAT)
