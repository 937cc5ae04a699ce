"""The gate's endpoints for a stop: a pause that needs a replica majority, and no signature or witness."""

import datetime

from egressgate.api.log import Empty, Message
from egressgate.transport.rpc import Endpoint

MAX_LISTED_RELEASE_COUNT = 4096


class Stop(Message, frozen=True, kw_only=True):
    """A stop that is pending: neither its witnessed entry nor a signed pause has superseded it yet."""

    time: int  # By the leader's wall clock.
    requester: str  # The name in the owner's certificate.
    pause: str | None = None  # Before format 3: the signed command, which the gate logs as soon as it can.


class StopState(Message, frozen=True, kw_only=True):
    stop: Stop | None
    delay_reason: str | None  # Why the leader cannot get an entry witnessed now.


class UndeliveredRelease(Message, frozen=True, kw_only=True):
    generation: int
    index: int
    window: datetime.date
    query: str


class StopReply(Message, frozen=True, kw_only=True):
    stop: Stop
    # The committed releases that have no receipt. They are charged, and will still leave.
    undelivered_releases: list[UndeliveredRelease]
    has_more_releases: bool  # The list ends at MAX_LISTED_RELEASE_COUNT.


# Role owner. Leader only.
STOP = Endpoint("/v1/stop", Empty, StopReply)
# Roles auditor and owner. Leader only.
GET_STOP = Endpoint("/v1/stop-state", Empty, StopState)
