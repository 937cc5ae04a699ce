"""The endpoints for service proposals, of the model log and of a gate. The leader answers them."""

from typing import Annotated

import msgspec

from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Count
from egressgate.transport.rpc import Endpoint

PAGE_SLOT_COUNT = 32  # The page with index `slot // PAGE_SLOT_COUNT` holds a site's proposal.


class SiteProposalRequest(Message, frozen=True, kw_only=True):
    slot: Count
    origin: str  # `Enrolment.origin`. Its random suffix is the capability to read the proposal.


class SiteProposalReply(Message, frozen=True, kw_only=True):
    proposal: str | None  # A vendor-signed `ServiceProposal`.


class ProposalPageRequest(Message, frozen=True, kw_only=True, omit_defaults=True):
    index: Count
    accepts_loss: bool = False  # A recovery reads the page although proposals are lost.


class ProposalLoss(Message, frozen=True, kw_only=True):
    lost_revision: Count  # Identifies a loss of proposals; 0 means none.


class ProposalPage(Message, frozen=True, kw_only=True):
    index: Count
    proposals: Annotated[dict[int, str], msgspec.Meta(max_length=PAGE_SLOT_COUNT)]  # By slot.


class ProposalSerials(Message, frozen=True, kw_only=True):
    """A note that is proposed again has the same bytes, so a serial beside it orders a slot's proposals."""

    index: Count
    serials: Annotated[dict[int, Count], msgspec.Meta(max_length=PAGE_SLOT_COUNT)]  # By slot.

    def __post_init__(self) -> None:
        if any(slot // PAGE_SLOT_COUNT != self.index for slot in self.serials):
            raise ValueError(f"serials has a slot outside page {self.index}")


class ProbeRequest(Message, frozen=True, kw_only=True):
    proposal: str  # A vendor-signed `ServiceProposal`, so that the gate connects to no other destination.


class ProbeFailures(Message, frozen=True, kw_only=True):
    failures: list[str]


class OutboundAuthorities(Message, frozen=True, kw_only=True):
    certificates: list[bytes]  # DER.


# A gate or a site's own witness. Role owner. Each node answers with the authorities that it has loaded.
LIST_OUTBOUND_AUTHORITIES = Endpoint("/v1/outbound-authorities", Empty, OutboundAuthorities)
# A gate. Role owner.
PROBE_PROPOSAL = Endpoint("/v1/probe-proposal", ProbeRequest, ProbeFailures)

# The model log. Unsigned, because the caller verifies the contents.
READ_SERVICE_PROPOSAL = Endpoint("/v1/service-proposal", SiteProposalRequest, SiteProposalReply)
# Role operator.
READ_PROPOSAL_PAGE = Endpoint("/v1/service-proposals", ProposalPageRequest, ProposalPage)
# Role operator. Idempotent. The page's other slots keep their proposals.
UPDATE_PROPOSAL_PAGE = Endpoint("/v1/publish-service-proposals", ProposalPage, Empty, 2**20)
# Role operator. Idempotent, because no serial decreases. The reply has all serials of the page.
RAISE_PROPOSAL_SERIALS = Endpoint("/v1/raise-proposal-serials", ProposalSerials, ProposalSerials)
# Role operator. Idempotent. The request names a loss that is repaired, and the reply any that remains.
CONFIRM_PROPOSALS = Endpoint("/v1/confirm-service-proposals", ProposalLoss, ProposalLoss)
