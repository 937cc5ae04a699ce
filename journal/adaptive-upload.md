# Request sizes, slow replicas and repeated bytes

**Problem.** A gate sent at most 512 KiB in a request, an adapter in nine requests, and one file after another. It stayed with a slow replica, and with eight shards the uplinks carried 1.44 copies.

Figures are from `benchmarks.shard_upload`, from the witnessed entry to the receipt. Unless it is called quiet, the machine had a load average of 20 to 50 on 32 cores, so single times can be off by half.

## Why bytes were repeated

The send journals of 0.6.0 list every range, so they show which were sent twice, and whether a probe came between. Sites released 8 MiB each into shaped ports on one machine. The figure of 1.44 itself was not reproduced, but two causes were:

| Case, one run each | Chunks sent | Repeated as a hedge | Repeated after a probe |
| --- | --- | --- | --- |
| 16 sites, eight shards, 100 Mbit/s for each vendor machine | 1.00 | 0 | 0 |
| 40 sites, eight shards, 300 Mbit/s and one core for each machine | 1.00 | 0 | 0.002 |
| 24 sites, one shard, forwarding at half of the ingest's rate | 1.13 | 0.01 | 0.12 |
| The same with eight shards | **1.24** | 0.03 | 0.21 |
| 64 sites, eight shards, 100 Mbit/s | **1.28** | 0.25 | 0.03 |

1. A replica acknowledged chunks faster than it forwarded them. After a second it refused the file, and the gate sent another replica all that it lacked. Our first guess, a lack of CPU time, repeated almost nothing.
2. On a congested link, requests became overdue and were hedged, which added to the congestion.

Time alone cannot tell a slow replica from a slow uplink or a busy vendor. So `replica_race.py` replaced the hedge: it sends a *different* range to a second replica, and compares.
The shard now also waits for a copy that advances. The fourth case then sent 1.06 to 1.13 copies. In the traced runs, the remainder was trial ranges that the second replica had accepted, and had not forwarded in time.

**The fifth case became worse.** That link drops a quarter of all packets, because the least windows of its hundreds of connections exceed its queue. The journals now list 1.65 copies in two runs, but count a cancelled request in full.
The link itself carried 1.17 copies, against 1.06 with 0.6.0, and the last site took 52 to 53 s, where all but one had taken under 49 s. The race cancelled a fifth of the hedged chunks.
The others probably belong to connections that were silent for over a second, which `call_schedule.py` takes for lost, and whose requests are now larger. A longer wait there would delay the failover from a dead replica. The last section follows this up.

| Rejected | Why |
| --- | --- |
| Spreading every file over all replicas (not built) | No replica sees the last two ranges together, so the receipt needs another round trip |
| A trial as large as the other requests | In the model of the unit tests, a slow second replica held 5 MiB until the other ranges had ended |
| Moving to a replica whose request was twice as fast | BBR connections on one link differed by three times, so healthy uploads moved |
| An empty probe as the test (not built) | It shows neither a slow link nor a slow disk |

| 16 MiB at 1 Gbit/s and 20 ms, in seconds | 0.6.0, one run | Now, three runs |
| --- | --- | --- |
| Healthy | 0.89 | 0.37 to 0.61 |
| The replica has 10 Mbit/s | 14.8 | 1.1 to 1.6 |
| It runs for 10 ms of every 100 | 3.8 | 1.2 to 1.6 |
| It drops all packets | 1.06 | 0.7 to 1.1 |

A file of one request has no spare range. It leaves a silent replica after about a second, but one that still reads only after 6 s, at the cost of one chunk.

## The window

Seconds for 40 MiB on new connections. The first three columns are medians of three alternating runs on a quiet machine. The last two include the gain of the shard's workers, which was not separated.

| Mbit/s and ms | Plain TCP | 0.6.0 | Two connections first, more later | All connections at once, one run |
| --- | --- | --- | --- | --- |
| 4 and 20, with 6 MiB | 13.1 | 13.4 | 13.2 | 13.3 |
| 4 and 250, with 6 MiB | 14.2 | 15.2 | 15.2 | 14.9 |
| 30 and 80 | 12.0 | 13.3 | 12.6 | 12.5 |
| 100 and 20 | 3.59 | 4.17 | 4.04 | 4.03 |
| 100 and 250 | 6.05 | 8.58 | 8.18 | 6.42 |
| 1,000 and 250 | 5.37 | 8.11 | 6.73 | 4.81 |
| 1,000 and 20 | 0.57 | 1.17 | 0.87 | 0.96 |
| 1,000 and 20, on the previous upload's connections | 0.57 | 1.33 | 0.59 | 0.58 |
| 100 and 250, behind nginx | 6.03 | 8.53 | 8.35 | 7.06 |
| 1,000 and 250, behind nginx | 5.65 | 7.79 | 7.88 | 6.26 |
| 1,000 and 20, behind nginx | 0.57 | 1.52 | 1.12 | 0.87 |

**New connections at 1 Gbit/s and 20 ms miss the target** of 15%, and 30% behind nginx, by about 0.2 s. In the traces, the first requests took 0.17 to 0.2 s there, against 0.05 to 0.08 s on used connections, and the receipt needs the last range's forwarding and sync.

- **Round 1** raised a request to 8 MiB, and hashed its body once instead of twice, and its chunks once instead of twice. The leader's CPU time fell from 11 to 5 ms for each MB.
- **Round 2** kept four requests in flight on a fast link, because reading, hashing, forwarding and syncing take longer than the transfer. At 1 Gbit/s, warm connections went from about 1.0 to 0.6 s.
- **Round 3** followed a trace of each request. The third and fourth connection began late, with 2.5 MiB each, and were the tail: 2.5 s for a request that took a warm one 0.4 s.
  Now all start together with two chunks each, and the first replies discount the slow start.
- After a 413, the gate went to another replica on cold connections, and kept a spacing meant for two requests. Fixing both took the first upload behind nginx from 2.3 to 1.0 s at 1 Gbit/s.
- A short request that ends just after long ones sees all their chunks, and so overstated the rate: a request took 9.7 s at 4 Mbit/s. BBR's remedy, the longer of two intervals, collapsed the window instead. The estimate is now capped by the request's own share.

At most a quarter of an upload is in flight, as before, so a reset still costs at most that. A file of up to ten chunks is exempt.

**A backlog** of seven nights of 16 MiB at 1 Gbit/s took 6.1 and 6.4 s, and now takes 1.6 to 1.7 s, against the link's 0.94 s. Three runs in a busier minute took 2.3 to 5.5 s, which was not traced.
The target of 1.41 s is missed. About 0.25 s pass before the first chunk, for the cosignatures, the head and the entries, and 0.2 s in the slow start. Headers take 4%.

## An adapter

`benchmarks.shared_link` with 68 sites on 200 Mbit/s, three runs each. Copies include headers, and packets that a router dropped.

| Option | Slowest site, s | Copies |
| --- | --- | --- |
| 0.6.0: nine requests | 3.8 to 4.5 | 1.07 to 1.08 |
| **One request** | 4.5 to 5.1 | 1.09 to 1.11 |
| Two requests | 4.4 to 8.7 | 1.09 to 1.10 |
| Three requests | 4.4 to 6.5 | 1.09 to 1.11 |
| One request, with a send buffer of 256 or 384 KiB | 3.7 to 5.2 | 1.06 to 1.08 |

These receivers do no work, so the table omits the gain of one request, which is the shard's CPU time. BBR's start overshoots a queue, which accounts for all above 1.04.
A smaller send buffer prevents half of that, but `SO_SNDBUF` ends the kernel's tuning for the connection's life, and the next file may be large.

## What an independent tester (a model) found

**The fifth case.** A log of each hedge confirmed the guess: 542 of 544 followed a "lost" connection, which mostly went on afterwards. A dead replica never does that, so that recovery is now the evidence of congestion.
A gate that has seen it waits 6 s for a silent connection, for the next minute. Within one upload, the race then needs four times the proof. The failover from a dead replica is unchanged until then.

| 64 sites, one run for each figure, on a busy machine | Copies on the vendor's links | Chunks repeated before a probe, of 4,160 | Last site, s |
| --- | --- | --- | --- |
| 0.6.0 | 1.04 | 978 | 49.0 |
| Before | 1.22 | 2,446 | 53.5 |
| The longer wait alone | 1.16, 1.18 | 1,665, 1,440 | 52.3, 52.5 |
| The race's proof too | 1.14, 1.11 | 725, 739 | 51.6, not recorded |

Copies are the shapers' bytes over three times the payloads. **A gap to 0.6.0 remains.** In the last run, the gates' ports received 1.10 copies, of which 0.05 were whole ranges, mostly repeated after a probe.
The replicas' ports received 2.22, of which 0.11 were copies that a replica fetched although it was also sent the ranges.
In the simulator, that happens once a peer's list of its forwards takes over 0.5 s. A longer wait would delay the copy for a receipt, so it stays a known issue. The real run's share of that cause was not traced.

**A proxy that resets** a body over 1 MiB made each night's adapter fail 11 times, on every path to every replica, because the gate forgot the reset after each upload. The second such upload in a row now counts as a 413.

**At 128 kbit/s,** the first adapter's request was cancelled after 60 s while it still moved. The upload took 220 s and 3.2 copies, against 92 to 119 s with 0.6.0. Moving bytes now restart that timeout, and it took 110 s and 1.6 copies.
At 500 kbit/s both versions took about 20 s.

## A hung replica behind a proxy

`test_stalls.py` failed once, with a wait of 6.8 s, when a shard replica's disk stalled. That replica still answered entries, with its peers' majority, so the gate sent it the chunks.
A proxy hides a body's progress, so the race took every request for alive until `MAX_CHUNK_OVERDUE_SECONDS`, even one of 17 kB. The next upload then started at the same replica.
The test seldom showed this, probably because its earlier faults move the gate to another replica. With the disk's fault alone, six of eight runs failed, with waits of up to 12.3 s.

A request behind a proxy now counts as moving only for the time of its bytes at `MIN_CHUNK_BYTES_PER_SECOND`, and uploads avoid for a minute the replica that the last one left.
With both changes, eight of eight runs passed, and the longest wait was 2.8 s. They were not measured apart, and the night was not measured again. A body of over 310 kB still gets 6 s.

## A second review, with traces of each request

These runs shared a machine with a load average of 20 to 140. [Another entry](upload-pacing.md) has the start of an upload, and the power loss.

**The stall test's waits of up to 4.3 s** came from a replica that was cut off from its peers, or had 32 kB/s to them. Its worker promised the gate 2 s for a wait that could not succeed, and then acknowledged the range without a majority.
So the gate saw no stall, and gave the same replica its next files. Heartbeats now last only while peers accept ranges. A range gets its trial after the time of its bytes, or after 0.5 s once another call has left its replica.
The longest wait of 12 runs fell from 3.2 s, on a quieter machine, to 2.4 s. Without the last rule it was 3.7 s in 16 runs.

The review of the previous section's change found two faults. A replica that an upload had left ranked behind one that had failed. And an adapter behind a proxy still waited 6 s for a hung disk; one heartbeat now shows that the body has arrived.

**A proxy that stalls large bodies** now counts like one that resets them, from the first range that never arrived. An adapter took 2.1 s and two copies in the first two nights, and 0.13 s and one in the third.

**Slow forwarding:** 16 sites send 8 MiB each to four shards, whose machines have 100 Mbit/s for gates and 50 for peers.

| Change | Copies from the gates, one run for each figure |
| --- | --- |
| Before | 1.41 |
| A range waits for its forward for 5 s without progress, instead of 1 s | 1.14 |
| It waits without a limit | 1.38, 1.11 |
| It waits for 5 s, and a replica refuses no probe while it still forwards that file | 1.09, 1.09 |

If each peer had accepted other ranges first, no majority had the file, and the refusal sent the gate to a peer that lacked most of it. The remaining 9% are trials, and probes during a copy that is slower than the timers assume.

**A quarter of the packets lost,** the fifth case:

| Change, one run for each figure | Copies on the vendor's links | On the peers' ports; the least is 2 | Last site, s |
| --- | --- | --- | --- |
| 0.6.0, from above | 1.04 | | 49.0 |
| A replica waits for its source's list of forwards, and the changes above | 1.14, 1.15, 1.16 | 2.32, 2.35, 2.35 | 86, 79, 75 |
| Any packet proves a bulk connection alive; not kept | 1.16 | 2.36 | 68 |
| **A closed bulk connection discards its unsent bytes, and a late range gets further trials** | 1.05 | 2.05 | 46.8 |

**Wrong guess:** the copies of files that were being forwarded. They were 0.07 to 0.11 before and after. The cause was that 9% of the forwards moved to a new connection, while the kernel went on delivering the first copy.
The late sites had one range that trickled at 12 kB/s, and whose only trial had been as slow.

**Fewer requests.** A file of 16 MB took 22, on four connections. With two connections it takes 11, and side by side the shard stored 56 to 64 MB for each CPU second, against 43 to 54.
At 250 ms that took up to 1.25 times as long as plain TCP, so a distant path keeps four. Any upload goes on with two once a request takes half a second, which gives an object store parts of 5 MiB. That was not timed on a store.

**The backlog's 1.41 s** were missed nine times of nine on a quiet machine at `a6336efb`, with 1.51 to 2.29 s. They leave no slack. In a trace of 1.8 s, 0.27 s passed before the first chunk, and 0.43 s until the requests had their full size. The remaining 100 MB then flowed at 780 Mbit/s, because each request is read, hashed and journalled for 30 to 60 ms, and answered 50 ms after its last byte.
With a full link from the end of TCP's slow start, the sum would be 1.39 s. A larger first window would exceed a proxy's timeout on a slow link, and more in flight would cost a reset over a quarter of the upload.
