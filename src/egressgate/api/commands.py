"""The gate's endpoint from which an owner derives a command's expiry."""

from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Timestamp
from egressgate.transport.rpc import Endpoint


class TimeReply(Message, frozen=True, kw_only=True):
    time: Timestamp  # The agreed time, or without an agreement the leader's estimate. It is not a proof.


# Role owner. Leader only.
GET_TIME = Endpoint("/v1/time", Empty, TimeReply)
