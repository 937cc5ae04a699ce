"""The timing constants of releases and audits, each with its reason. Safety depends on none of them."""

import random

# An attempt is overdue after twice its usual latency. Below this minimum, scheduling noise would count.
MIN_OVERDUE_SECONDS = 0.2
# A server that has received a request gets no copy for this long, which exceeds its queue in a usual night.
MIN_REPEAT_SECONDS = 0.6
# A server that is known to be alive gets this long, which exceeds its queue and its wait for its own peers.
LIVE_SERVER_OVERDUE_SECONDS = 3.0
# A proxy's buffer hides the progress of a request with chunks, so it is overdue only after this multiple of
# the previous one's latency. A new connection takes eight round trips where a used one takes one.
CHUNK_LATENCY_FACTOR = 10
# That time is between these. The second is twice the time for which a transfer sizes its requests.
MIN_CHUNK_OVERDUE_SECONDS = 1.0
MAX_CHUNK_OVERDUE_SECONDS = 6.0
# A silent connection with chunks is lost this much later than another, so TCP's retransmission comes first.
CHUNK_LOSS_DELAY_SECONDS = 0.5
# Without a previous request, its bytes add their time at this rate: two requests that share 1 Mbit/s.
MIN_CHUNK_BYTES_PER_SECOND = 62.5e3
# A proxy that has opened a tunnel late postpones hedges by at most this. The cause may have been an outage.
MAX_PROXY_QUEUE_SECONDS = 10.0
# A transfer counts as progress at this rate. A slower one earns only its share of the time.
MIN_BYTES_PER_SECOND = 100e3
# While a transfer and its copy together have this rate, a further copy would only take a share of their link.
MIN_SHARED_BYTES_PER_SECOND = 20e3
# A node waits this long for a sign of life, or for a quorum, and then reports the reason for its delay.
CALL_TIMEOUT_SECONDS = 5.0
# The same, for a call whose servers are busy or whose transfer is slow. It covers a burst of the whole fleet.
MAX_CALL_SECONDS = 60.0
# An outbound call's timeout is at least twice the time of the send journal's last sync, counted up to this.
MAX_SYNC_SECONDS = 300.0
# A download that makes progress extends its call by up to this time: the largest model at half that rate.
MAX_DOWNLOAD_SECONDS = 900.0
# During a pull, a replica that lost a hedge is asked again this often, or the others would keep its load.
PULL_PROBE_INTERVAL_SECONDS = 1.0
# The default timeout of a command or an API call, which outlasts such a burst.
DEFAULT_TIMEOUT_SECONDS = MAX_CALL_SECONDS
# After this time, the moving bytes of an upload's range count as progress of a waiting release.
MIN_LONG_RANGE_SECONDS = DEFAULT_TIMEOUT_SECONDS / 2
# A client that waits for a state checks it this often. A longer interval would show in a command's time.
POLL_INTERVAL_SECONDS = 0.1
# After a quorum has replied, the others get its time again, plus this. One may hold the only proof of a fork.
STRAGGLER_SECONDS = 0.5
# The same for a new leader that may have lost entries. It is shorter, because releases wait for it.
ROLLBACK_STRAGGLER_SECONDS = 0.1
# A host lags if it answers a request to all this much later than the first. Healthy hosts differ by less.
MAX_HOST_LAG_SECONDS = 0.05
# A quorum whose clocks are on both sides of midnight waits this long for a further signer, which may hang.
DATE_STRAGGLER_SECONDS = 1.5

# A retry follows a failure after this delay, which doubles with each further failure.
MIN_BACKOFF_SECONDS = 0.02
# The end of a short outage is noticed within this time.
MAX_BACKOFF_SECONDS = 0.5
# After about 45 s of failures, a quick return matters less than the load of a whole fleet's retries.
LONG_OUTAGE_FAILURE_COUNT = 120
LONG_OUTAGE_BACKOFF_SECONDS = 5.0
# A proxy's 413 or 429 is a policy, which a quick retry does not change. Its pause doubles between these.
MIN_PAUSE_SECONDS = 1.0
MAX_PAUSE_SECONDS = 60.0
# Bounds the delay that one unauthenticated `Retry-After` can cause.
MAX_RETRY_AFTER_SECONDS = 600.0

# A stall counts only after four consecutive timers of this length have fired on time.
STALL_SAMPLE_SECONDS = 0.02
# Event loops round timers to a millisecond. A later timer has waited for a CPU.
MAX_TIMER_LATENESS_SECONDS = 0.003
# On a machine that stays saturated, a stall is confirmed after this time regardless.
MAX_CONFIRMATION_SECONDS = 2.0

# The next address of a host is tried after this time, the default of RFC 8305, section 5.
CONNECTION_ATTEMPT_DELAY_SECONDS = 0.25
# It is also tried after a handshake has taken this long. The kernel of a hung server accepts connections.
HANDSHAKE_ATTEMPT_DELAY_SECONDS = 1.0
# TCP doubles its retransmission delay, so a connection that outlived a longer partition would stay silent
# after it. A peer link is closed after this time without an acknowledgement, and a dial after a third of it.
PEER_TIMEOUT_SECONDS = 3
# Bounds how long an unauthenticated client holds a server's socket.
HANDSHAKE_TIMEOUT_SECONDS = 10.0
# After this idle time, a connection's next upload measures the path again. No pause within one is as long.
STALE_RATE_SECONDS = 5.0
# An upload reads its connection's state this often. A round trip that exceeds the least by the second shows
# a queue.
PACING_INTERVAL_SECONDS = 0.05
MAX_QUEUE_DELAY_SECONDS = 0.01
# A short upload yields to this excess without any loss. With less, distant sites would yield too.
MAX_SHORT_UPLOAD_DELAY_SECONDS = 0.03
# Beyond this round trip, a slow start or the repair of a loss takes over half a second.
MAX_NEAR_ROUND_TRIP_SECONDS = 0.1
# The kernel probes an idle HTTP connection this often, which is within the idle timeouts of firewalls.
HTTP_KEEPALIVE_INTERVAL_SECONDS = 60
# Uploads that have not advanced for this long are stalled. It exceeds a few of TCP's retransmission delays.
STALLED_UPLOAD_SECONDS = 5.0
# `releaser serve` uploads large totals this long before its send time. That covers the largest plan's totals
# at 200 Mbit/s, or its files at 50 Mbit/s between replicas. A change of the register in it applies next time.
PREPARATION_LEAD_SECONDS = 60.0
# A follower keeps a file that no entry names for 600 s, which must outlast this and the release request.
MAX_PREPARATION_LEAD_SECONDS = 300.0
# A state process asks each worker for its metrics this often, which also shows that the worker runs.
WORKER_CHECK_INTERVAL_SECONDS = 0.5
# A worker that is silent for this long is replaced. That repeats its uploads, so a slow one must not count.
WORKER_TIMEOUT_SECONDS = 5.0

# A leader's first recheck after a change. It tells the witnesses of their quorum, and updates an absent one.
FIRST_RECHECK_SECONDS = 60.0
# The model log renews its cosignatures this often. A watch accepts one up to the maximum age, and otherwise
# asks that witness itself. The age adds to the time in which it finds a fork of the model log.
COSIGNATURE_REFRESH_SECONDS = 10.0
MAX_COSIGNATURE_AGE_SECONDS = 2 * COSIGNATURE_REFRESH_SECONDS


def draw_recheck_seconds(
    idle_seconds: float, max_seconds: float, random_source: random.Random, *, has_suspects: bool = False
) -> float:
    """Return the delay until the next recheck of a log that has not changed for `idle_seconds`.

    Only a recheck finds that a server has recovered, and until then the fleet loads the others.
    """
    min_seconds = LIVE_SERVER_OVERDUE_SECONDS if has_suspects else FIRST_RECHECK_SECONDS
    return min(max_seconds, max(min_seconds, idle_seconds)) * random_source.uniform(0.5, 1.0)


def draw_backoff_seconds(failure_count: int, random_source: random.Random) -> float:
    """Return the delay after `failure_count` consecutive failures. Jitter spreads a fleet's retries."""
    seconds = LONG_OUTAGE_BACKOFF_SECONDS
    if failure_count < LONG_OUTAGE_FAILURE_COUNT:
        seconds = min(MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS * 2.0 ** (failure_count - 1))
    return seconds * random_source.uniform(0.5, 1.0)
