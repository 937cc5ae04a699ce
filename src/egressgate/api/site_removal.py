"""Lets the operator follow a shard's erasure of a removed site."""

from egressgate.api.log import Message
from egressgate.transport.rpc import Endpoint


class RemovalStatusRequest(Message, frozen=True, kw_only=True):
    origin: str  # `Enrolment.origin`.


class RemovalStatus(Message, frozen=True, kw_only=True):
    log_format: int | None  # Of the newest mirrored generation. None if the shard has no entry of the site.
    is_erased: bool  # No payload is on the disk of a majority, or of any other replica that answers.


# The operator only. It waits for no removal.
READ_REMOVAL_STATUS = Endpoint("/v1/removal-status", RemovalStatusRequest, RemovalStatus)
