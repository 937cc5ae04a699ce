"""The model log's list of the shards that have ever been given a site, which an old directory may lack."""

from typing import Annotated

import msgspec

from egressgate.api.log import Message
from egressgate.transport.rpc import Endpoint

MAX_USED_SHARD_COUNT = 1024


class UsedShards(Message, frozen=True, kw_only=True):
    # One vendor-signed `Enrolment` for each shard, so that the operator's certificate cannot invent one.
    enrolments: Annotated[list[str], msgspec.Meta(max_length=MAX_USED_SHARD_COUNT)]


# Role operator. Idempotent. The reply has the last enrolment of every shard.
RECORD_USED_SHARDS = Endpoint("/v1/used-shards", UsedShards, UsedShards, 2**21)
