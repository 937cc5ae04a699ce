"""The gate's endpoints that show its withdrawals, which the ledger does not keep."""

import datetime

from egressgate.api.log import Message
from egressgate.ledger.canonical import Name
from egressgate.transport.rpc import Endpoint

# Of the refusals that no later attempt under the same plan can overcome.
WITHDRAWN_REASON_PREFIX = "withdrawn: "
CADENCE_REASON_PREFIX = "weekly-window: "


class WithdrawnRequest(Message, frozen=True, kw_only=True):
    window: datetime.date
    queries: list[Name]


class WithdrawnReply(Message, frozen=True, kw_only=True):
    refusals: dict[Name, str]  # The reason, for each query that is withdrawn in this window, or was weekly.


# Role releaser. Leader only.
GET_WITHDRAWN = Endpoint("/v1/withdrawn", WithdrawnRequest, WithdrawnReply)
