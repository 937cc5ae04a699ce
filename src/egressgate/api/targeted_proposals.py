"""Plan proposals for some sites only. Their origins stay inside the vendor (journal/plan-rollout.md)."""

from collections import defaultdict

from msgspec.structs import replace

from egressgate.api.log import Message
from egressgate.ledger.canonical import Timestamp
from egressgate.transport.rpc import Endpoint

MAX_TARGETED_SIZE_BYTES = 4 * 2**20  # Of one shard's `TargetedProposals`, in MessagePack.
# Without this header, a shard of 0.6.0 omits `Inventory.targeted`.
TARGETED_PROPOSALS_HEADER = "egressgate-targeted-proposals"


class TargetedProposal(Message, frozen=True, kw_only=True):
    time: Timestamp  # That of `proposal`.
    proposal: str  # A vendor-signed `PlanProposal`, which names no site.
    plan: bytes
    origins: tuple[str, ...]  # `Enrolment.origin` of each site that it is for.


class TargetedProposals(Message, frozen=True, kw_only=True):
    """`merge_proposals` is commutative, associative and idempotent, so all copies converge."""

    fleet_time: Timestamp = 0  # Of a proposal to every site, which replaces those up to that time.
    proposals: tuple[TargetedProposal, ...] = ()

    def merge_proposals(self, *others: "TargetedProposals") -> "TargetedProposals":
        """Return each origin's newest proposal after the highest `fleet_time`, in canonical order."""
        fleet_time = max(each.fleet_time for each in (self, *others))
        proposals = sorted(
            (item for each in (self, *others) for item in each.proposals if item.time > fleet_time),
            key=lambda item: (item.time, item.proposal),
        )
        notes_by_origin = {origin: item.proposal for item in proposals for origin in item.origins}
        origins_by_note = defaultdict(list)
        for origin, note in sorted(notes_by_origin.items()):
            origins_by_note[note].append(origin)
        return TargetedProposals(
            fleet_time=fleet_time,
            proposals=tuple(
                replace(item, origins=tuple(origins_by_note[note]))
                for note, item in {item.proposal: item for item in proposals}.items()
                if note in origins_by_note
            ),
        )

    def find_proposal(self, origin: str) -> TargetedProposal | None:
        return next((item for item in self.proposals if origin in item.origins), None)


class TargetedProposalsRequest(Message, frozen=True, kw_only=True):
    proposals: tuple[TargetedProposal, ...]


# A shard. Role operator. Idempotent. The reply is what a majority holds after the merge.
PUBLISH_TARGETED_PROPOSALS = Endpoint(
    "/v1/publish-targeted-proposals", TargetedProposalsRequest, TargetedProposals, 2 * MAX_TARGETED_SIZE_BYTES
)
