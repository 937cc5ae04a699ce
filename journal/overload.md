# A server that is never silent

**Problem.** A server queued up to 4,096 requests and said nothing until each one's turn. Clients took the silence for a bad path, and hedged and
timed out, so the copies turned an overload into a collapse. `benchmarks.vendor_load` hid this, because its sites had timeouts of 120 s and no
hedges. It now runs the gate's and the auditor's own clients.

All runs have 4,250 sites on one 8-vCPU machine, with their rechecks and auditors. Machines differed by up to a factor of two, so compare within
a row. The *baseline* is `--baseline`, against servers whose two bounds on the wait were raised so far that they refused nothing.

The first answer refused the excess, with a time to return. It is in commit `57484aa`, and in the sections from "Refusals" on. Heartbeats replaced it.

## Heartbeats

A refused request is uploaded again, and its return time needs an estimate of the server's speed. Now a request keeps its position in the queue, and its client
is told that the server is alive. The estimate, the schedule of return times, and the client's rules for waiting on a busy server are gone.

| How to tell the client | Result |
| --- | --- |
| An interim response (102) | nginx takes it for the final one, and its connection loses synchronisation (nginx's issue 1427) |
| A ticket, and a second request for the result | Not built. It is a new message across the boundary, which gates must journal |
| **The response's head at once, then one-byte heartbeats, then the actual response in the body** | It passes nginx 1.22 and HAProxy 2.6 with their default settings |

Each heartbeat promises the next within a stated time, so the server can hold their total rate at 500 a second. A request that is not queued gets none.

These runs shared four cores of a busy AMD EPYC machine, whose speed drifted by a fifth within minutes. Cells are the seconds until the last receipt in each round.
The baseline has no timers and no heartbeats. The command was
`benchmarks.vendor_load deliveries --deliveries 1 --releases 40 --one-plan --sites 4250 --clients 3 --shard-cores 1`.

| Three shard replicas on one core | Seconds | Requests for each site | New connections for each site |
| --- | --- | --- | --- |
| Baseline | 21.5, 19.7, 21.4; an hour later 15.1, 17.3, 16.4 | 1.00 | 0 |
| **Heartbeats**, next to each baseline | 20.9, 22.4, 22.3; an hour later 18.0, 23.3, 18.0 | 1.00-1.05 | 0.00-0.05 |
| Refusals | 28.5, 19.8, 26.6 | 4.1-5.0 | 0.24-0.59 |
| Heartbeats that every client ignores, as behind a proxy that buffers | 34.5, 38.4, 21.7 | 1.8-3.2 | 0.8-2.3 |
| Clients of 0.2.0, which are refused with a growing delay | 44.0, 27.7 | 8-16 | 0.2-1.5 |
| Through nginx, with a connect timeout of 5 s | No round ended | | 28,000 timed out in all |
| The same with 60 s, and 64 accepts for each batch instead of 16 | 48.3, 40.6 | 1.5-1.9 | 0.9-1.1 |
| **The same, and nginx offers the nodes only P-256** | 28.3, 17.6, 22.3 | 1.4-1.7 | 0.8-1.3 |

The ratios of medians are 1.04 and 1.10. A load balancer needs a connection to the node for each queued request, so a burst through it still costs a handshake for each site. A larger pool of idle
connections was not tried, because a node's power loss would leave thousands of dead ones. HAProxy was not measured under load. If a whole fleet is behind
proxies that buffer, it is slower than it was with refusals.

**Witnesses on a quarter of their CPU miss the aim of 1.2.** With `night --one-plan --sites 3000 --witness-cores 1`, the baseline took 9.8, 10.9 and 11.6 s, and the next run
12.5, 15.1 and 14.6 s: a ratio of 1.34, in which the shard's CPU time, with no extra request, also rose by 14%. An earlier run took 10.4, 12.9 and 11.7 s. There was no refusal, and under 0.25 handshakes for
each site. A cosignature is cheap, so its heartbeats are 7% of a witness's profile, before TLS.

**A collapse that the buffering case found.** After two slow calls, the hedge delay exceeded the timeout of 5 s that applies until a server is known to be alive. Every
call then timed out and reconnected, and 64% of the sites were unfinished after 60 s. The long delay now needs a live server.

### A replica that alone is busy

Neither a client nor a server knows whether the other replicas are idle. A report over the peer links would arrive behind the records that a slow replica has not read.
So a server pauses the heartbeats of two requests every 0.5 s, and their clients hedge. Each client that then disconnects was served elsewhere, and causes eight more pauses.
If all replicas are busy, that costs 0.03 requests for each site.

| `--slow-replica-share` | Without pauses | With them |
| --- | --- | --- |
| 0.35, with 2,500 sites | 9.5, 7.0 | 6.2, 5.1 |
| 0.1, with 1,500 sites: clients hedge anyway | 3.5, 2.1, 2.0 | 3.5, 2.2, 1.9 |

### On separate machines

An eighth of 34,000 sites ran against seven 1-vCPU machines 80 ms away, with packets of 1,500 bytes, on Python 3.15. Four nights took 12.9, 10.8, 12.0 and 11.5 s, with no
refusal. The shard processed 1.00 to 1.03 deliveries for each site, and accepted 0.02 to 0.09 connections. **The target of 6 s is missed, and the night is bound by CPU.** A replica
needed 1.0 to 1.5 ms for each site, which is 4 to 6 s. It got 55 to 60% of its core: the tunnel took about 25%, and 12% was stolen. The witnesses were saturated for the first 7 s.

A witness that read the burst late accepted up to 0.36 connections for each site. So a heartbeat from one server now holds back copies to the call's other servers
for up to 3 s. With it, a witness of [34,008 sites](fault-matrix.md#with-loss-detection-and-heartbeats) accepted at most 0.18. Waiting clients also send a TCP probe each second. They were kept, because they find a cut link sooner than heartbeats do.

## Refusals

Seconds until the last receipt, for each of three nights, with plans that differ.

| Vendor | Baseline | Product's clients | Ratio of medians | Deliveries processed for each site |
| --- | --- | --- | --- | --- |
| Three shard replicas on one core | 21.0, 18.1, 21.8 | 21.4, 22.0, 19.9 | 1.02 | 1.00 |
| Four witnesses on two cores | 6.9, 6.9, 6.1 | 7.3, 6.6, 7.7 | 1.05 | 1.01 |
| No limit | Not run | 8.0, 8.4, 7.5 | | 1.00 |

**A sharper burst misses the aim of 1.2.** Above, the deliveries reached the shard over several seconds, because the clients and witnesses shared
seven cores. On a busy 32-vCPU machine they arrived within about 2 s. The shard on one core then took 23.3 and 25.8 s, beside a simultaneous baseline
of 13.0 and 15.0 s, and one earlier night took 45 s. Each delivery was still processed once. The excess is CPU time for two to three refusals of a
20 kB body for each site, and for 0.2 new connections. "Return times after a wrong estimate" has a trace.

Clients of 0.2.0, with one plan. They take a refusal for a failure and try every replica, so they gain less.

| Vendor | Servers of 0.2.0 | New servers |
| --- | --- | --- |
| Three shard replicas on one core, on different machines | 64% unfinished after 60 s | 59.9, 30.0 |
| Four witnesses on two cores, on different machines | 25.2, 42.2 | 12.1, 11.7, 9.6 |
| No limit | 6.3, 5.0, 4.9 | 5.4, 6.0, 5.5: within the spread |
| No limit, 340 sites, median of six alternating nights | 0.56 | 0.49 |

A backlog of seven nights from 800 sites (`benchmarks.backlog_drain`) drained in 4.8 and 4.9 s, beside 5.5 and 4.9 s for 0.2.0. Each site sent
it 1.6 to 1.9 times instead of once, because a refusal follows the upload.

## When a refused client returns

The server measures its time for one request, and gives each refused request the next free time. An early return costs another refusal. A late
one leaves the server idle, and cannot be corrected, so the schedule errs early. The first three rows are from the model in
`tests/unit/transport/test_request_queue.py` of that commit.

| Rule | Result |
| --- | --- |
| Count each arrival as a quarter of a request in the estimate | Up to 3.2 refusals for each request |
| Measure the time between arrivals instead, and space retries closely for the first 0.5 s | Up to 3.6: the retries of a flood returned during the flood |
| Space a request's first retry at 0.3 of the estimate, and later ones at about the estimate | Under 3 in every seed. Hedges, which never return, also reserve little |
| That, with one bound of 0.5 s, on real servers | The shard on one core took 34 and 26 s, with 5 to 8 refusals and 1 to 2.4 new connections for each site |
| Bounds of 0.1, 0.5 and 1 s, by a request's earlier refusals | No gain by itself: 39 to 44 s on a slower machine, with as many connections |

**Wrong guess.** The wait in the queue was not what made clients hedge. It was the time for which the server read nothing: a batch of eight
deliveries took 0.1 s on a third of a core, and full garbage collections and SQLite saves came on top. Each hedge then cost a TLS handshake. Batches now
end after about 30 ms, the collector runs less often, and a save no longer rewrites each plan. Together these took the new connections for each
site from 1.2-2.0 to 0.05-0.1, and the refusals from 7 to 2. They were not timed apart under overload.

**One pause poisoned the estimate.** In the model, a pause of 2 s early in a burst of 2 s made it last 25.6 s, because every retry was spaced by
that one sample. A slow batch now counts only if the one before it was as slow. For the same reason an overload begins at 500 waiting
requests, or after a wait of 1.5 s, and not by the estimate: a night of 340 sites on one saturated machine should have no refusal. The tables of results
precede these two changes.

**Saturated witnesses.** With four witnesses on one core, 29% of the sites were unfinished after 60 s under an early version of the queue, and 50% under
0.2.0 with clients that had no timeouts. Rechecks alone took most of that core. A [later run](bugs/saturated_witnesses_never_drain.md) found a collapse, which is fixed.

## Return times after a wrong estimate

With 34,008 sites on separate machines, which their network kept busy at first, the shards were partly idle for the last 9 s of a night of 28 s.
The model reproduces that with a round trip of 80 ms and a server that starts slowly. The table has the worst of 12 seeds, with 1 to 30 s of work.
The slow start lasts 0.7 of that time.

| Spacing of retries, in estimated service times | Refusals for each request, at a steady speed | Idle time after a start 2, 3 and 5 times slower |
| --- | --- | --- |
| 0.3 for the first, then 0.9 | 3.5 | 30%, 46%, 63% |
| Always 0.7 | 3.2 | 18%, 36%, 57% |
| Always 0.5 | 4.2 | 4%, 19%, 41% |
| **0.9 / (1 + delay / 6 s), with a minimum in a flood** | 2.9 | 4%, 17%, 25% |
| The same with 4 s | 3.2 | 0%, 10%, 19% |

The longest delay bounds the idle time. It now grows with the square root of the estimated work: about 6 s for 13 s of work, and 10 s for 30 s.
A fixed cap was rejected, because refusals would then take a fraction of the CPU that grows in proportion to the burst. No schedule removes the idle
time: the total wait is fixed, so three refusals for each request imply a mean delay of a sixth of the burst.

The refusals above three had one cause. A flood is refused before any batch has been timed, so its retries returned as a second flood. They are now
at least six times as far apart as the arrivals were. The test's bound, which had been raised to 4, is 3 again.

**Wrong guess: that idle time explained the sharp burst.** A trace of 4,250 sites against three replicas on one core shows each replica busy
throughout, before and after this change. The excess is CPU time. A refusal costs about a tenth of a delivery, and a handshake about a third, so
a ratio of 1.2 permits two refusals and no handshake. A site causes two to three refusals with 0.2 new connections, and five to eight with one or two.
The connections are hedges of requests that were read late, and calls that try a second replica when the first is busy. Such a call then returns to both.
Heartbeats later removed both costs.

**The sharp burst still misses the aim.** It took 20.2, 23.3 and 27.7 s, beside a simultaneous baseline of 13.1, 15.7 and 14.0 s: a ratio of medians
of 1.66, with 3.6 to 4.4 refusals and 0.4 to 0.5 new connections for each site. Counting a handshake as a third of a request, and starting one request
for every two accepts, was lost in the noise and not adopted: 10.6, 8.4 and 18.2 s against 18.6, 11.5 and 11.4 s, with 3,000 sites and a baseline of 8.6 and 9.0 s.

## The connection limit

4,250 gates and their auditors exceeded a witness's 8,192 connections. Clients return in turn, so the least recently used connection was the one
that was needed next: a night caused 0.1 to 1.9 handshakes for each site. The limit is now 65,536, at about 50 kB each, and there are none. Beyond
the limit a random idle connection is closed, so reconnections grow with the excess.

## A witness after a reboot

Its catch-ups were a second silent queue, behind the first. A request behind more than about 0.5 s of them is refused, while its catch-up stays
queued. Logs that nobody asks for catch up in the background, but only with a reply from every peer and shard replica: an earlier catch-up must not
see less evidence than a later one would.

With 340 sites, and a night that starts as soon as the rebooted nodes listen, on a busy machine:

| Fault | 64 catch-ups at once, each waiting for silent servers | 16 at once, and a silent server is left out for 5 s |
| --- | --- | --- |
| A witness and a shard replica hang, and one more of each has rebooted | 4.1, 4.6, 4.2 s | 2.4, 2.2, 2.3 s |
| Every witness and shard replica has rebooted | 5.4, 6.0, 5.3 s | 4.8, 6.3, 3.3 s; 3.9, 4.9, 3.1 s once equal replies are verified once |

The second row is bound by each witness's CPU: 0.65 s for the gates' handshakes, then about 6 ms for each log, which has six requests of its own
and answers three.

Concurrent catch-ups therefore share one request, for up to 32 logs. A log is requested by itself if any server refuses the batch or leaves
the log out. A witness leaves out a log that waits over 0.1 s for a sync or for its share, so one site cannot hide the evidence for others.
That took the requests to all witnesses from 16 to 6-8 for each site, and those to the shard from 14 to 2-3. A rebooted witness then spent 26% of its
time on handshakes, 23% on the signatures of its peers' notes, and about 2% on sending queries. It now skips the notes that are no larger than the
checkpoint that it knows to be witnessed. Simultaneous runs gave these times, which still miss the aim of 1.5 s.

| Fault | One request for each log | Batches, and fewer signature checks |
| --- | --- | --- |
| Every witness and shard replica has rebooted | 3.9, 4.8, 3.2 s | 1.9, 2.4, 2.1 s |
| A witness and a shard replica hang, and one more of each has rebooted | 2.1, 2.1, 2.3 s | 1.8, 1.6, 1.3 s |

## Logs

A node wrote its log on the event loop, so a full pipe stopped it. `O_NONBLOCK` would change the pipe for every process that shares it, and would
not cover a file on a hung disk. A thread writes the lines, and they are dropped and counted while 1 MiB waits.
