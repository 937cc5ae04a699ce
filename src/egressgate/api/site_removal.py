"""Lets the operator check that the model log enforces removals, and follow a shard's erasure of a site."""

from egressgate.api.log import Empty, Message
from egressgate.transport.rpc import Endpoint


class RemovalStatusRequest(Message, frozen=True, kw_only=True):
    origin: str  # `Enrolment.origin`.


class RemovalStatus(Message, frozen=True, kw_only=True):
    log_format: int | None  # Of the newest mirrored generation. None if the shard has no entry of the site.
    is_erased: bool  # No payload is on the disk of a majority, or of any other replica that answers.


# The operator only, at the model log's leader. Only a command line of 0.6.0 calls it.
CHECK_REMOVAL_SUPPORT = Endpoint("/v1/removal-support", Empty, Empty)
# The operator only, at a shard. It waits for no removal.
READ_REMOVAL_STATUS = Endpoint("/v1/removal-status", RemovalStatusRequest, RemovalStatus)
