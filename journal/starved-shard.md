# A shard that is short of CPU time

**Problem.** A whole cluster once collapsed on one core, and [its proxies](starved-proxies.md) were the cause. On one core of a busy machine, that load's final audits and merge now succeed.
But it never overloads the vendor. Does a starved shard slow its senders, or make them repeat work?

**Method.** `python -m benchmarks.vendor_load night --rank 8 --sites 250 --slow-replica-count 3 --slow-replica-share 0.05` runs every process of all three replicas for 5 ms in each 100, like a container's CPU limit.
The clients' requests were counted by outcome. The machine had a load average of 30 to 100, and each pair ran side by side.

| For each site, in three runs | Before | After |
| --- | --- | --- |
| Deliveries refused because no majority had answered | 0, 0.08, 0.21 | 0, 0, 0 |
| Copies of a delivery that were cancelled | 1.36, 1.12, 1.22 | 0.97, 1.15, 0.97 |
| New connections | 3.5, 3.2, 4.0 | 2.7, 3.0, 3.3 |
| Copies of the file that workers stored | 1.06, 1.06, 1.09 | 1.05, 1.07, 1.06 |
| The last receipt, s | 29.7, 30.7, 35.9 | 27.3, 29.8, 34.2 |

A count under 0.02 appears as 0. **At a twentieth of its speed, a shard does not collapse,** but a site costs twice the usual CPU time. Each upload also sends about 1.4 requests that it cancels, such as the one-chunk trial after 6 s.

## Causes and changes

| Cause | Change | Gain by itself, in one run |
| --- | --- | --- |
| A heartbeat promised the next within twice its interval, and an iteration of the event loop took longer. Each client then hedged, on a new connection | The timeout includes four times the recent lateness of heartbeats, and at most 2 s | A prototype without that bound halved the cancelled deliveries, from 1.38 to 0.69 |
| A round between replicas expired after 2 s of the replica's own backlog. The gate then read the head and delivered again | The round uses `confirm_stall`, which adds up to 2 s while timers are late | A timeout of 12 s took the refusals from 0.12 to 0 |

The bound keeps a server that is paused twice from holding its clients for longer than the stall limit of 5 s.

## What failed

- **Queueing the workers' requests for grants** bounds the uploads in the state process. It gained nothing beyond the noise, at 5% or at 2%.
- **Skipping batches while iterations are slow** left more sites unfinished at 2%: 35 of 150, against 5.
- **A throttle with a period of 20 ms** gave a replica 15% of its time when it was set to 3%, and so hid the limit below.

## What remains

**At a fiftieth of its speed, in slices of 4 ms every 200, a shard still collapses.** Before these changes, 147 of 600 sites had no receipt after 240 s, where the CPU time allows about 110 s. Each site opened 21 connections, and workers stored 1.38 copies.
Each step between two processes then takes up to the hedge delay of 0.2 s, and a backlog of over 30 s outlasts the time for which a client trusts heartbeats. Each cancelled request closes its connection, and the new handshakes take the workers' time.
That case was not repeated after the changes. A backoff between a call's new connections is the next thing to try.
