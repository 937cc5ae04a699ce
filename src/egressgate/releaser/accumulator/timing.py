"""The timing constants of the accumulator, each with its reason. No total depends on any of them."""

# A silent connection is closed after this time, so that a paused trainer frees its row buffer. It is shorter
# than a client's default timeout, for which the other trainers wait for a buffer.
CONNECTION_TIMEOUT_SECONDS = 30.0
# Unflushed rows are written this often, which bounds what a crash costs. A window that had no request for a
# whole interval leaves the memory.
CHECKPOINT_INTERVAL_SECONDS = 300.0
# The plan is fetched this often, and one fetch takes at most as long. Only a call that finds a gate newly
# unreachable waits for that.
PLAN_INTERVAL_SECONDS = 2.0
# A row whose upload takes longer moves to a temporary file while another waits for its buffer. A wide row
# takes under 1 s on a fast link. A stalled upload checks for that four times as often.
SLOW_UPLOAD_SECONDS = 2.0
UPLOAD_POLL_SECONDS = SLOW_UPLOAD_SECONDS / 4
# If further windows wait for memory, a sum keeps its own for this long, which exceeds its load and its flush.
SUM_TIME_SLICE_SECONDS = 5.0
# It gives that up earlier after this time without a request.
SUM_IDLE_SECONDS = 1.0
