"""The endpoints that describe one node. Each needs a certificate of the node's own organisation."""

from egressgate.api.log import Empty, Message
from egressgate.transport.rpc import Endpoint


class BuildInfo(Message, frozen=True, kw_only=True):
    version: str


class PeerAvailability(Message, frozen=True, kw_only=True):
    peer: str
    unavailable_reason: str | None  # None only if the peer has confirmed that it counts in a quorum.


class StopVerdict(Message, frozen=True, kw_only=True):
    is_safe: bool  # Whether the group keeps a quorum without this node.
    reason: str
    peers: list[PeerAvailability]


def build_replica_verdict(unavailable_reasons: dict[int, str | None]) -> StopVerdict:
    """Apply the restart rule. `unavailable_reasons` has one item for each other member, by member ID."""
    majority = (len(unavailable_reasons) + 1) // 2 + 1
    verified_count = sum(reason is None for reason in unavailable_reasons.values())
    return StopVerdict(
        is_safe=verified_count >= majority,
        reason=f"a majority needs {majority} verified members, and it has {verified_count} without this one",
        peers=[
            PeerAvailability(peer=f"member {member_id}", unavailable_reason=reason)
            for member_id, reason in unavailable_reasons.items()
        ],
    )


# A gate replica or a witness answers for itself.
READ_BUILD_INFO = Endpoint("/v1/build-info", Empty, BuildInfo)
# The node's own role only. The node queries its peers during the request, and uses no earlier reply.
CHECK_STOP = Endpoint("/v1/check-stop", Empty, StopVerdict)
