"""The gate's endpoints that show its withdrawals, which the ledger does not keep."""

import datetime

from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Name
from egressgate.ledger.commands import Withdraw
from egressgate.transport.rpc import Endpoint


class WithdrawnRequest(Message, frozen=True, kw_only=True):
    window: datetime.date
    queries: list[Name]


class WithdrawnReply(Message, frozen=True, kw_only=True):
    refusals: dict[Name, str]  # The reason, for each query that is withdrawn in this window.


class Withdrawals(Message, frozen=True, kw_only=True):
    # Those of the newest generation, witnessed or not. Each ends by the date on which it was logged.
    withdrawals: list[Withdraw]


# Role owner. Leader only.
LIST_WITHDRAWALS = Endpoint("/v1/withdrawals", Empty, Withdrawals)
# Role releaser. Leader only.
GET_WITHDRAWN = Endpoint("/v1/withdrawn", WithdrawnRequest, WithdrawnReply)
