# Pacing the start of an upload

**Problem.** The adapter night's p99 was 1.7 times its roofline, and the uplinks offered 1.13 to 1.16 copies. The vendor's machines were a third busy, so the cause was on the links.

**The questions for separate machines:** do the gains of the experiment below hold with real gates, on twenty shares of the vendor's link, and what delays the last sites after a power loss?

## The cause

Each gate logged its requests with the kernel's counters. The last sites had 4 Mbit/s and 250 ms, and two losses:

1. BBR's start-up ignores delay and loss. All sites start within a second, and overflow the vendor's queue of 50 ms. One lost packet of a distant site's entries then costs 0.4 to 1 s.
2. The same start-up overflows the site's own queue. Such a site retransmitted 140 to 195 kB, and its upload took up to 4.5 s, where 3.0 s are possible.

## Options

A script sent 10 kB and then 1.09 MB on plain sockets, over a quarter of the night's links and 250 Mbit/s, from the night's start times. It set `SO_MAX_PACING_RATE` every 50 ms.
A queue is a smoothed round trip that exceeds the least by the stated time. Each row has 6 to 12 runs on a busy machine.

| Limit | The last site, s | Copies offered |
| --- | --- | --- |
| None | 5.5 to 7.0 | 1.09 to 1.11 |
| Always 480 kB/s | 5.7 to 5.8 | 1.10 to 1.11 |
| Always 400 kB/s, the fair share, which no gate knows | 5.4 to 5.7 | 1.05 |
| 480 kB/s during a queue of 15 ms | 5.2 to 6.4 | 1.05 to 1.07 |
| The delivery rate during that queue, and at least 125 kB/s | 6.3 to 8.2 | 1.04 |
| 0.9 of it, at least 250 kB/s, and a tenth more in each interval without a queue | 6.2 to 6.9 | 1.03 |
| **The same for a queue of 30 ms, during the first 3 s** | 5.0 to 6.1 | 1.04 to 1.05 |
| 0.7 to 0.95 of it, with queues and factors that grow with the round trip | 5.0 to 7.7 | 1.03 to 1.06 |

With 15 ms, distant sites yield too, and cannot catch up. With 30 ms, near sites see the queue first and yield alone.
The limit ends after 3 s, because other traffic can keep a queue full, and a flow that yields to delay then starves. That bounds the cost on such a path: an adapter takes at most 3 s longer.

| Twelve sites on the worst link alone | Seconds | Copies |
| --- | --- | --- |
| No limit | 3.23 | 1.22 |
| The rate of cumulative acknowledgements | 3.45 | 1.14 |
| **The rate of delivered segments** | 3.00 | 1.12 |
| That, and never over twice that rate | 3.04 | 1.08 |

The first version was slower than none there. A cumulative acknowledgement jumps after a retransmission, so the limit tripled, and the burst lost the last packets. The last row tied on the shared link, and was left out.

On separate machines, with the first version switched on and off between nights of one fleet:

| Nights | Median, s | p99, s | Copies offered |
| --- | --- | --- | --- |
| Off | 3.2, 3.3 | 5.93, 6.14 | 1.16, 1.16 |
| On | 3.8, 3.5, 3.6 | 5.66, 5.48, 5.37 | 1.08, 1.08, 1.08 |
| 0.7 of the rate for a queue of 15 ms | 3.9 | 5.42, with a maximum of 6.7 | 1.06 |

The median site pays 0.3 s. A large upload alone was unchanged at 100 and 1,000 Mbit/s. A limit that the vendor announces was not built: it knows neither its link's capacity nor which sites share a bottleneck.

## After a power loss

A silent range waited for up to 3 s beyond its connection's timeout, and its repeat closed the open connection to the second replica. It now waits for 0.5 s, and uses that connection, because a firewall forgets only idle ones.
A shorter wait repeats bytes on a congested link, so a range of which a fifth has been retransmitted still waits for 6 s.

That evidence was wrong three times, and each error gave a p99 of about 11 s, or a last site as late:

- It counted the retransmissions to the dead machine. It now ends with the last acknowledgement.
- It lasted for a minute, so one overflow in the start-up marked the link. It now applies only while it holds.
- One lost first flight was over a fifth, and the call then slept through the link's recovery. It now needs a fifth of a chunk, and the call reads it twice a second.

After these corrections, two nights had a p99 of 7.7 and 7.5 s, against 8.9 to 10.9 s before.

## An independent test

A tester (a model) ran `benchmarks.shard_upload` on a busy machine, over a variant of its link with a queue, loss, and a delay that was drawn again every 20 ms without reordering.
The link had 100 Mbit/s and 20 ms unless stated. Cells are seconds, with the number of uploads if it exceeds one.

| Case | Plain TCP with CUBIC | Before the pacing | All uploads paced | [Only short ones](bugs/pacing_slows_large_uploads.md) |
| --- | --- | --- | --- | --- |
| 40 MiB, jitter of up to 80 ms | 5.0 to 6.8 | 4.8 to 12.0 (8) | 14.5 to 18.0 (4) | 4.9 to 9.8 (7) |
| 40 MiB beside two flows, with a queue of 200 ms | 8.4 to 14.1 | 7.8 to 19.9, median 12 (8) | 16.4 to 23.3, median 22 (4) | 10.0 to 35.6, median 12 (7) |
| 1 MiB, that jitter | 0.8 to 1.2 | 1.1 to 1.5 (4) | 4.1 to 4.2 (4) | Unchanged code |
| 1 MiB after the round trip of an open connection rose to 80 ms | 0.7 | 2.9 (2) | 4.5 (2) | Unchanged code |
| 40 MiB, the same | 4.1 | 14.8 | 10.2 | |
| 1 MiB at 4 Mbit/s after a rise to 250 ms; 3.6 s without the rise | 4.2 | 14.9, then 7.2 | | 15.1, then 7.9 |
| 40 MiB, a queue of 3 ms; of 1 s | 11.7; 3.6 | 3.9; 3.9 | 4.4; 4.0 | |
| 40 MiB, 80 ms and 1% loss | | 16.8 | 5.9 | |
| 40 MiB, a NAT that resets; that forgets | | 4.5; 5.8 | 4.9; 5.6 | |
| 40 MiB, both peers' workers paused until their replacement | | 10.0 | 10.3 | |

The NAT's faults cost 1.21 to 1.25 copies in both versions, and the paused workers 1.18 before and 1.30 after. Without BBR, 40 MiB took 3.9 s, with jitter 6.6 to 6.9 s, and beside the flows 23 to 25 s.

Behind an egress proxy, both versions tied, and an adapter took 10 s after a NAT beyond the proxy had forgotten its connection.

**Wrong guess:** that two connections instead of four explained the remaining spread. Four took 7.4 to 9.0 s with jitter, and 7.6 to 29 s beside the flows.

## Left open

- Jitter of over 30 ms looks like a queue. The least round trip of an interval would tell them apart, but the kernel reports only a smoothed one.
- Without BBR, the pacing tied with none in the script: the last site took 7.4 to 10.1 s against 9.4 to 11.1 s.

## Waiting for a loss

[Large uploads](upload-faults.md#round-3-retransmissions) are now paced while they have both a queue and lost packets. One rule for all uploads would be simpler, and would ignore jitter, so it was tried for adapters.
`benchmarks.shared_link` sent entries and an adapter from 85 sites into 250 Mbit/s, beside the rule above in each run, 6 to 12 times. The last column has one adapter over 100 Mbit/s and 20 ms, with up to 80 ms of jitter.

| A short upload yields to | The last site's median, s | Beside it, the rule above | Copies | With jitter, s |
| --- | --- | --- | --- | --- |
| A loss beside a queue of 30 ms | 5.2, 5.6 | 5.0, 5.1 | 1.07 | |
| A loss beside one of 10 ms | 5.4 | 5.1 | 1.07 | 0.6 to 1.5 |
| One lost packet, or on a distant path a queue of 80 ms (`4341c6d3`) | 5.4 | 5.0 | 1.07 | 0.7 to 1.4 |
| **A queue of 30 ms** | 5.0 | 4.9 | 1.05 | 0.8 to 4.6 |

Subtracting twice the round trip's mean deviation left 1.1 to 2.9 s with jitter, because that deviation is only a few milliseconds during a transfer. A decrease to 0.8, a slower increase and a longer memory of losses gained nothing.
**The queue alone stays,** because the others cost the main job's last site 4 to 9%, and so the known issue stays too. The limit no longer ends after 3 s, since its floor already bounds a short upload's time.
Jitter also shows on an idle link, and a fleet's queue does not, so the latencies of a gate's rechecks could select the rule for each path. That was not built.
