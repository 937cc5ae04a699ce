"""The timing constants of a shard's payload files. Safety depends on none of them."""

from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

# A reply waits this long for a copy between replicas, so that a receipt usually needs one exchange.
# A copy that has made no progress for this long is stalled.
COPY_WAIT_SECONDS = 1.0
# A worker abandons its transfer of one range after this time, and the state process stops expecting it.
RANGE_TIMEOUT_SECONDS = CALL_TIMEOUT_SECONDS
