"""The announcement of a release, which lets the gate's leader draw its noise while the releaser reads."""

import datetime
from typing import Annotated

import msgspec

from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Digest, Name
from egressgate.privacy.plan import MAX_QUERY_COUNT
from egressgate.transport.rpc import Endpoint

ANNOUNCEMENT_LIFETIME_SECONDS = 120.0
# `releaser serve` asks for a path check this long before its send time. The first has time for slow name
# lookups and for a fleet's handshakes. The second finds what a short idle timeout has closed since, and
# is within `VOUCHER_LIFETIME_SECONDS`, so that its vouchers do not expire just before the send time.
PATH_CHECK_LEADS_SECONDS = (10.0, 1.5)


class Announcement(Message, frozen=True, kw_only=True):
    """It derives from no row, charges nothing and promises nothing: a release works the same without it."""

    window: datetime.date
    plan_sha256: Digest
    queries: Annotated[list[Name], msgspec.Meta(max_length=MAX_QUERY_COUNT)]


# Role releaser. Leader only. Replies before the draw, and ignores the queries that it would not admit now.
ANNOUNCE = Endpoint("/v1/announce", Announcement, Empty)
# Role releaser. Leader only. Replies at once, and rechecks the witnesses and the shard, which opens the
# connections to them. The vendor sees when, so only a schedule may decide that.
CHECK_PATHS = Endpoint("/v1/check-paths", Empty, Empty)
