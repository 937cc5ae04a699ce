"""The endpoints that describe one node. Each needs a certificate of the node's own organisation."""

import msgspec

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


class ConfirmedCopy(Message, frozen=True, kw_only=True):
    record_index: int  # The replica's own log has the group's confirmed state up to this record.
    repaired_indexes: tuple[int, ...] = ()  # A shard's damaged records, whose content later ones repeat.
    # By a shard's key and generation: the first and last index of each run of leaves that every member lacks.
    undelivered_ranges: dict[str, dict[int, list[tuple[int, int]]]] = msgspec.field(default_factory=dict)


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
# A replica's own role only. It replies once it is verified, and holds all that its group had confirmed.
CONFIRM_COPY = Endpoint("/v1/confirm-copy", Empty, ConfirmedCopy)


class VendorKeys(Message, frozen=True, kw_only=True):
    keys: tuple[str, ...]  # Those in the node's `revocations.json`, which has none before a rotation.


# Open, because the operator may reach a witness only through a load balancer. The keys are public.
LIST_VENDOR_KEYS = Endpoint("/v1/vendor-keys", Empty, VendorKeys)
