"""The timing constants of a shard. Safety depends on none of them."""

from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

# A reply waits this long for a copy between replicas, so that a receipt usually needs one exchange.
# A copy that has made no progress for this long is stalled.
COPY_WAIT_SECONDS = 1.0
# The state process stops expecting a worker's copy or forwards after this silence. The worker may be dead.
RANGE_TIMEOUT_SECONDS = CALL_TIMEOUT_SECONDS
# From the start of a forward's call. An expiry wastes its bytes, on a link that may already be full.
FORWARD_TIMEOUT_SECONDS = 4 * CALL_TIMEOUT_SECONDS
# Of one request to the object store, with its retries. An expiry makes the gate repeat the range.
STORE_TIMEOUT_SECONDS = 4 * CALL_TIMEOUT_SECONDS
# A request that has waited this long starts a small one, which tells a long transfer from a silent store.
STORE_PROBE_SECONDS = 1.0
# Requests fail once the store has answered none for this long after that, or for twice its last latency.
STORE_SILENCE_SECONDS = 3.0
STORE_RETRY_SECONDS = 2.0  # The client repeats a failed request for this long, unless the URL says otherwise.
MIN_STORE_HEDGE_SECONDS = 0.5  # A read or a write gets another attempt after at least this long.
STORE_EXIT_POLL_SECONDS = 0.001
# A replica leaves the move of a file for this long to each replica that precedes it for that file.
MOVE_DELAY_SECONDS = CALL_TIMEOUT_SECONDS
# Between two removals of a site's erased objects, because a paused worker can write one after the first.
# Each lists all of the site's objects, so the interval doubles until its next erasure.
OBJECT_REMOVAL_INTERVAL_SECONDS = 30.0
MAX_OBJECT_REMOVAL_INTERVAL_SECONDS = 86_400.0
# A site's delivery is late once it follows the time of day of its previous one by this much.
DELIVERY_GRACE_SECONDS = 2 * 3600
