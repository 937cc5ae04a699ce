"""Stores each site's newest service proposal in a replicated setting, outside the model log's tree."""

import zlib

import msgspec

from egressgate.api import proposals
from egressgate.api.log import Empty
from egressgate.api.proposals import PAGE_SLOT_COUNT, ProposalPage, ProposalPageRequest, ProposalSerials
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.errors import InputError, SignatureError
from egressgate.ledger.service_proposal import parse_service_proposal, select_site_note, split_signatures
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.modellog.mirror import ModelMirror
from egressgate.modellog.operator_settings import list_setting_names
from egressgate.modellog.proposal_revision import RevisionTracker
from egressgate.signedlog.log import SignedLog
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.note import parse_note, verify_signatures
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router

# The value is compressed, because the proposals of one page repeat the same keys and URLs.
_PAGE_SETTING = "service-proposals/1/{}"
_SERIALS_SETTING = "service-proposal-serials/1/{}"


def encode_page(notes: dict[int, str]) -> bytes:
    """Second signatures are in a second zlib stream."""
    return b"".join(zlib.compress(msgspec.msgpack.encode(part)) for part in split_signatures(notes) if part)


def decode_page(value: bytes) -> dict[int, str]:
    notes: dict[int, str] = {}
    while value:
        stream = zlib.decompressobj()
        for slot, text in msgspec.msgpack.decode(stream.decompress(value), type=dict[int, str]).items():
            notes[slot] = notes.get(slot, "") + text
        value = stream.unused_data
    return notes


class ProposalEndpoints:
    def __init__(self, log: SignedLog[ModelLedger], mirror: ModelMirror) -> None:
        self._log = log
        self.revisions = RevisionTracker(log, mirror, _PAGE_SETTING.format(""))

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(proposals.READ_SERVICE_PROPOSAL, self._read_proposal, None)
        router.add_endpoint(proposals.READ_PROPOSAL_PAGE, self._read_page, OPERATOR_ROLES)
        router.add_endpoint(proposals.UPDATE_PROPOSAL_PAGE, self._update_page, OPERATOR_ROLES)
        router.add_endpoint(proposals.RAISE_PROPOSAL_SERIALS, self._raise_serials, OPERATOR_ROLES)
        router.add_endpoint(proposals.CONFIRM_PROPOSALS, self._confirm_proposals, OPERATOR_ROLES)

    async def _read_proposal(
        self, request: proposals.SiteProposalRequest, _: Request
    ) -> proposals.SiteProposalReply:
        note = (await self._load_notes(request.slot // PAGE_SLOT_COUNT)).get(request.slot)
        if note and parse_service_proposal(note).parse_enrolment().origin != request.origin:
            note = None
        return proposals.SiteProposalReply(proposal=note and select_site_note(note))

    async def _read_page(self, request: ProposalPageRequest, _: Request) -> ProposalPage:
        notes = await self._load_notes(request.index, accepts_loss=request.accepts_loss)
        return ProposalPage(index=request.index, proposals=notes)

    async def _update_page(self, page: ProposalPage, _: Request) -> Empty:
        notes = await self._load_notes(page.index, accepts_loss=True)
        vendor_keys = list(map(parse_verifier_key, list_vendor_keys(self._log.store.state.chain)))
        for slot, note in page.proposals.items():
            # `vendor propose` relies on each signature line of a stored note.
            signed = parse_note(note.encode())
            if len(verify_signatures(signed, vendor_keys)) != len(signed.signatures):
                raise SignatureError(
                    "service-proposal-signature", f"the proposal for slot {slot} is not signed by the vendor"
                )
            enrolment = parse_service_proposal(note).parse_enrolment()
            if (enrolment.slot, slot // PAGE_SLOT_COUNT) != (slot, page.index):
                raise InputError(
                    f"the proposal for {enrolment.site} is not for slot {slot} of page {page.index}"
                )
        value = encode_page(notes | page.proposals)
        await self.revisions.commit_page(_PAGE_SETTING.format(page.index), value)
        return Empty()

    async def _raise_serials(self, request: ProposalSerials, _: Request) -> ProposalSerials:
        await self._log.confirm_leadership()
        name = list_setting_names(self._log, _SERIALS_SETTING.format(request.index))[0]
        value = self._log.store.settings.get(name)
        serials = msgspec.msgpack.decode(value, type=dict[int, int]) if value else {}
        if raised := {slot: each for slot, each in request.serials.items() if each > serials.get(slot, 0)}:
            await self._log.commit_setting(name, msgspec.msgpack.encode(serials | raised))
        return ProposalSerials(index=request.index, serials=serials | raised)

    async def _confirm_proposals(self, request: proposals.ProposalLoss, _: Request) -> proposals.ProposalLoss:
        await self._log.confirm_leadership()
        lost_revision = await self.revisions.confirm_recovery(request.lost_revision)
        return proposals.ProposalLoss(lost_revision=lost_revision)

    async def _load_notes(self, page_index: int, *, accepts_loss: bool = False) -> dict[int, str]:
        await self._log.confirm_leadership()
        self._log.require_complete_log()
        if not accepts_loss:
            await self.revisions.require_complete_proposals()
        value = self._log.store.settings.get(_PAGE_SETTING.format(page_index))
        return decode_page(value or b"")
