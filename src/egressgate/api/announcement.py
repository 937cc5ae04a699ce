"""The announcement of a release, which lets the gate's leader draw its noise while the releaser reads."""

import datetime
from typing import Annotated

import msgspec

from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Digest, Name
from egressgate.privacy.plan import MAX_QUERY_COUNT
from egressgate.transport.rpc import Endpoint

ANNOUNCEMENT_LIFETIME_SECONDS = 120.0


class Announcement(Message, frozen=True, kw_only=True):
    """It derives from no row, charges nothing and promises nothing: a release works the same without it."""

    window: datetime.date
    plan_sha256: Digest
    queries: Annotated[list[Name], msgspec.Meta(max_length=MAX_QUERY_COUNT)]


# Role releaser. Leader only. Replies before the draw, and ignores the queries that it would not admit now.
ANNOUNCE = Endpoint("/v1/announce", Announcement, Empty)
