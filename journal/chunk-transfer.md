# The chunk transfer's window and hedges

**Problem.** The transfer had run only in the simulator. On real links, chunks were hedged like small requests, after 0.2 s and to every replica of a gate.
A fixed window moved at most 1 MiB in each round trip, and forwarded and relayed chunks shared the consensus connection.

All figures are from `benchmarks.chunk_transfer` and `benchmarks.largest_release`, one to three runs each, on 32 cores with a load average of 20 to 65.
So the times are pessimistic. They are those of a whole release, from its totals to its receipt. Copies include TLS and retransmissions, but no packet headers.

## Hedges

| Case | Copies before | After |
| --- | --- | --- |
| 1 MiB of totals, 1 Mbit/s, through a TCP proxy and nginx | 5.45 | 1.01 |
| 1 MiB to the shard, on the same path | 1.29 | 1.01 |
| 512 KiB of totals, 1.5 Mbit/s, 250 ms | 3.03 | 1.04 |

A proxy's buffer hides progress, and slow start makes little. The attempt became overdue, and its copies then slowed each other.
Now a request with chunks is overdue after ten times the previous one's latency, usually between 1 and 6 s, and gets one copy at a time. The cost is that a hung server delays a transfer by that time.
The path's suffix `-chunks` selects this rule, the bulk connections and the larger share, so no caller can forget one of them.

Totals of 512 KiB were one `/v1/release`. That probably explains an earlier observation of 3.8 copies, although 12 runs at 1 and 20 ms without nginx did not reproduce it.
Totals above 128 KiB are now chunked. Smaller ones can still go to every replica.

## The window

| Option, to the shard at 250 ms | 4 MiB, 1 Gbit/s | 4 MiB, 4 Mbit/s | 128 MiB, 1 Gbit/s |
| --- | --- | --- | --- |
| Two requests of an eighth of the file, up to 512 KiB | 3.5 to 4.4 s | 11.0 to 11.8 s | 53.5 s |
| 3 s at the measured rate, in any number of requests, up to a fifth of the file (`103eb7af`) | 5.4 s | 11.9 s | 17 to 20 s |
| **The same up to a quarter, with larger requests before more of them** | 3.6 to 4.8 s | 10.6 to 11.4 s | 22 to 24 s |

At 128 MiB, 11 to 16 s remain on loopback, because each of four hops waits for the whole file.
The second option was worse for usual sizes: each further connection needs eight round trips to start. It also filled the queue of a near server, so further requests now cover only four times the least latency.
A fixed window of two requests of 512 KiB would outlast 15 s below 0.56 Mbit/s.

The quarter stays, so a file needs at least four round trips. Parallel requests end together, so a reset at 90% would otherwise lose most of the file.
One TCP connection needs seven round trips for 1 MiB anyway.

## Results

| Case, for totals, a delivery and `model pull` | Copies |
| --- | --- |
| 1 and 4 MiB at 1 and 100 Mbit/s, through nginx and a proxy with a timeout of 15 s, which never expired | At most 1.011 |
| The same with a reset at every 90% | 1.03 to 1.22 |
| 4 MiB at 250 ms, from 1 Mbit/s to 1 Gbit/s | At most 1.011 |

1 MiB at 1 Mbit/s and 250 ms took 1.01 to 1.03 copies, and twice 1.07 when the count began right after the cluster's start.
128 MiB took 1.005 copies or less at 250 ms, and 1.003 at 1 ms in three runs, but up to 1.22 on a saturated machine. The likely cause was a replica that answered a probe while it still copied the file from a peer.
In the simulator, slow peers made that 1.94 copies. The replica now answers "busy", unless the copy has stalled beside a silent peer, and the same test takes under 1.25.
With 80 ms and 1.5 Mbit/s between a gate's replicas, two releases of 2 MiB caused no election.

| Peak memory for 16,777,216 values, in MiB | Releaser | Gate's leader | Follower | Shard replica |
| --- | --- | --- | --- | --- |
| int8, two releases | 409 | 437 | 73 | 98 |
| int64, four releases | 409 | 737 | 97 | 160 |

The leader's peak was 477 MiB at the first release in int64. No node delayed a health check by more than 0.2 s.
Totals have no digests of chunks: their list added up to a quarter to each request, and the whole digest is checked before the noise.
