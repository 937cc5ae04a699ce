"""Every request that a replica sends across the boundary. Each method sends one closed message type."""

from egressgate.signedlog.shard_requests import ShardRequests, get_mirror
from egressgate.signedlog.witness_requests import WitnessAttempt, WitnessRequests

__all__ = ["Outbound", "WitnessAttempt", "get_mirror"]


class Outbound(ShardRequests, WitnessRequests):
    """Both kinds of request share one send journal, and what is known of the paths."""
