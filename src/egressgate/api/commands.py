"""The gate's endpoints that an owner reads before it signs a command, and the clock for a dry run."""

from egressgate.api.gate import CommandRequest
from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Count, Name, Timestamp
from egressgate.transport.rpc import Endpoint


class TimeReply(Message, frozen=True, kw_only=True):
    time: Timestamp  # The agreed time, or without an agreement the leader's estimate. It is not a proof.


class QueryNames(Message, frozen=True, kw_only=True):
    names: list[Name]  # Of every plan that was approved, in each generation that the gate holds.


class CommandQuery(Message, frozen=True, kw_only=True):
    sequence: Count  # In the newest generation.


# Role owner. Leader only.
GET_TIME = Endpoint("/v1/time", Empty, TimeReply)
READ_COMMAND = Endpoint("/v1/read-command", CommandQuery, CommandRequest)
LIST_QUERY_NAMES = Endpoint("/v1/query-names", Empty, QueryNames)
# Role releaser. Leader only. Unlike `GET_TIME`, it sends no request to a witness.
GET_CLOCK = Endpoint("/v1/clock", Empty, TimeReply)
