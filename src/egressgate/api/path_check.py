"""The check of a gate's connections to the vendor, which precedes a scheduled release."""

from egressgate.api.log import Empty
from egressgate.transport.rpc import Endpoint

# `releaser serve` asks for a path check this long before its send time. The first has time for slow name
# lookups and for a fleet's handshakes. The second finds what a short idle timeout has closed since, and
# is within `VOUCHER_LIFETIME_SECONDS`, so that its vouchers do not expire just before the send time.
PATH_CHECK_LEADS_SECONDS = (10.0, 1.5)

# Role releaser. Leader only. Replies at once, and rechecks the witnesses and the shard, which opens the
# connections to them. The vendor sees when, so only a schedule may decide that.
CHECK_PATHS = Endpoint("/v1/check-paths", Empty, Empty)
