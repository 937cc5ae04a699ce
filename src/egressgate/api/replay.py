"""The gate's endpoint for encrypted replay records. They stay inside the site."""

from typing import Annotated

import msgspec

from egressgate.api.log import Message
from egressgate.ledger.canonical import Count
from egressgate.transport.rpc import Endpoint

MAX_RECORD_COUNT = 128  # Of one request.


class RecordsRequest(Message, frozen=True, kw_only=True):
    generation: Count
    indexes: Annotated[list[Count], msgspec.Meta(max_length=MAX_RECORD_COUNT)]


class ReplayRecords(Message, frozen=True, kw_only=True):
    records: list[bytes]  # For each requested index. One is empty if the gate has no record of that entry.


# Role auditor. Any verified replica, for witnessed indexes.
READ_REPLAY_RECORDS = Endpoint("/v1/replay-records", RecordsRequest, ReplayRecords)
