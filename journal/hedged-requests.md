# The client side of a leaderless shard, and real networks

**The problem.** Once any replica could answer, a client that stayed with one still waited for it: 1 s before it asked another, and 5 s
for each dead replica in a request for the mirror's head. Behind nginx, a backlog got 413 for ever. An idle journal grew 1.8 MB a day.

## Which replica, and when another

| Option | Result |
| --- | --- |
| Send every delivery to two replicas | Not built. It doubles the shard's work and the bytes that leave, every night. |
| Prefer the lowest latency | Not built. Sites in one region would agree, and all move to one replica. |
| **A random order for each client, and demotion on a lag of 0.1 s** | Kept. 300 simulated clients stay spread with replicas 20 ms apart, and return to the same counts after a fault. |
| Hedge after twice the idle round trip alone | Not built. On one machine that is 2 ms, and every delivery at the peak takes longer. Hence the minimum of 0.2 s, and a median for each endpoint, which for deliveries is measured at the peak. |
| Every hedge costs a token | The first version. A site that meets a different faulty replica in successive nights runs out. |
| **Only a hedge that loses costs one** | Kept. In a uniform overload the later request rarely wins, so the bound stays where it matters. |
| **Idle time earns tokens too** | Kept. With nights 5 s apart, three lost hedges emptied the bucket, and a dead replica then cost 8 to 13 s ([fault matrix](fault-matrix.md)). |

With 60 sites on four shared cores, whose nights took 3 to 5 s, none of 180 nightly deliveries was hedged, and 9 of 120 at the start.

A lag is only ever compared within one call. A delivery at the peak against an idle recheck would demote at random.

## The end of an outage

`python -m benchmarks.backlog_drain`: 3,400 sites with seven nights each, one shard, and other sites that deliver one night meanwhile.
Single runs, beside other work. The backlog met its target from the start, and the one night did not.

| Step | Drain | Deliveries for each site | One night: median, maximum |
| --- | --- | --- | --- |
| A failed call empties the hedge budget | 21 s | 1.01 | 5.3 s, 7.8 s |
| A queue for each size class in the server | 25 s | 1.19 | 12.9 s, 17.9 s |
| Large bodies yield to accepts; a backlog is not hedged | 22 s | 1.02 | 0.5 s, 2.5 s |

The wrong guess was that the night waited among the handlers. Timing the connection apart from the request showed 2 to 5.6 s to connect,
and 0.1 s for the reply. uvloop accepted about one connection in each iteration, and each iteration replayed a backlog. With the accepts
first, the backlogs wait in their own queue for up to 20 s, so their hedge delay had to grow with their size.

Delay-based congestion control in the gate, which would defer a backlog while the head is slow, was considered and not built. A cold
handshake looks like a queue, and only the server knows its own.

## Body limits

A range must end at a witnessed checkpoint, because nothing unwitnessed may leave and a released shard verifies each delivery alone.
So one checkpoint is the smallest range. Any failure halves the range, not only 413: a proxy may reset the connection while the body is
still being written. `site doctor` asks the leader for its delay reason. A large probe of its own would test the wrong machine's path.

## The idle journal

| Option | Result |
| --- | --- |
| Recheck less often | Not built. Proxies close idle connections after about a minute, and the leader's agreed time would expire before the night. |
| A binary journal | Not built. A digest for each of 1,920 rechecks is 61 kB before anything else. |
| Count repeats afterwards | Not built. A crash would leave requests unrecorded. |
| **Identical rechecks, and a record that states its maximum count first** | Kept. A simulated day: 30,556 bytes for 11,510 requests; the records allow about 15,300. |

A recheck used to carry fresh replica cosignatures. Witnesses do not read their time, so it now resends the stored note, and the leader
combines the fresh cosignatures of both kinds itself. The count is a trailing element of the record, which 0.1.0 ignores.
