"""Tells a shard which releases versions have used or excluded, so that it may expire them."""

from egressgate.api.log import Message
from egressgate.ledger.roster import TreeHead
from egressgate.transport.rpc import Endpoint


class MergedHeads(Message, frozen=True, kw_only=True):
    heads_by_origin: dict[str, tuple[TreeHead, ...]]  # The newest version's cursor in each generation.


class ExpirySettings(Message, frozen=True, kw_only=True):
    payload_retention_days: int | None


# The operator only. Idempotent. A shard without `payload_retention_days` stores nothing.
ADD_MERGED_HEADS = Endpoint("/v1/add-merged-heads", MergedHeads, ExpirySettings, 2**20)
