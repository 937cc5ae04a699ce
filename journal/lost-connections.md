# Lost connections and slow servers

**The problem.** Under load, 23 findings of the history check were audits or releases that stalled for 5 to 6 s, or audits that ended incomplete, although every
quorum was healthy. Most had two faults: one server was down or paused, and a firewall had forgotten the connections to another.

## The causes

We reproduced both with real processes on one machine, and traced every request of the auditor.

| Fault | Cause |
| --- | --- |
| One server paused, and another's connection forgotten | The paused server's kernel accepted a hedge's connection. That counted as an overload, so the repeat to the healthy server waited 3 s. |
| One server down, and the repeat's SYN dropped too | The [schedule](one-call-schedule.md) left a pending connect to TCP for 3 s, which was the audit's whole timeout. TCP retransmits from the same port, so it cannot get around a fault that depends on the port. |

The second probably arose in the check because its filter matches pairs of ports, which other machines reuse. A failed member of a bonded link has the same effect.
The simulator had missed both. Its handshakes took no time, its paused hosts accepted no connections, and its `paths` runs had no audit.
Once paused hosts did accept, an existing test found a third fault: one hung witness extended the model log's refresh of its cosignatures to 60 s, so every watch asked every witness.

## One piece of evidence

Three mechanisms had each recognised a dead path in one phase: a repeat timer for connects, a reconnection loop in the handshake, and a separate delay for
unacknowledged requests. Now the client reports one loss time in every phase: when a SYN, a segment or a keepalive probe will have been unanswered for 2.5 round trips.
A lost attempt is no evidence of load, so only a second *slow* server starts the long delay.

| Option | Result |
| --- | --- |
| Abort a lost connection inside the HTTP client | Not built. One lost packet would discard an upload, and the schedule's own hedge would send a second copy. |
| **Report the loss, and let the schedule repeat** | Kept. The simulator runs it. |
| Double the wait for a loss with each attempt of the call | A search for a working relay took 1.3 s in the simulator, against a bound of 1 s. |
| **Double it for each candidate** | Kept. After a slow call it starts at up to 0.6 s, because the network may be congested. |
| Prefer a relay once two old connections are silent | Removed. After a firewall's reset, gates used both paths in the next night. A blocked direct path now costs 0.2 s more, once. |
| Probe all idle connections at each repeat | Removed. The kernel sends no probe within 1 s of the last packet, and a proxy answers probes itself. |
| **Replace idle connections when a repeat overtakes its original** | Kept. |
| **Probe the shard's connection when the totals commit** | Kept. With that machine cut off, the hedge started 0.09 s after the delivery instead of 0.2 s. |

Two mistakes showed only in traces. A repeat's second request, after a witness's 409, opened yet another connection (+0.2 s). And each repeat left its
predecessor's connect pending, so a rebooted witness got five handshakes from each gate. The first connect that succeeds now ends the lost ones.

## Results

In 32 trials with one machine paused or refusing and another's connections forgotten, half of them with a quarter of the new connections dropped too:

| | Before | After, two runs |
| --- | --- | --- |
| Incomplete audits | 2 of 16 | 0 of 32 |
| Slowest audit | 6.05 s | 1.67 s, of which 1 s is the wait for the paused witness's two reports |
| Slowest release | 3.57 s | 1.31 s |

800 seeds of `paths` pass with an audit beside the release. With the loss time ignored, 5 of 180 fail.

The fault matrix ran with 20 sites on emulated hosts, four cores and 80 ms, three times alternately. A cell gives the seconds added to the slowest site, in the median
night and the worst of six. Fault-free nights took 0.82 s (at most 1.0) before and 0.71 s (at most 1.11) after. The later build also has other work on Raft's links and the client's CPU time.

| Fault | Before | After | Target |
| --- | --- | --- | --- |
| The connections to the vendor are forgotten | 0.88 (1.07) | 0.38 (0.43) | 1 |
| Those of every link | 1.27 (1.49) | 0.64 (0.96) | 1 |
| The night after that, three nights | 0.70 (0.75) | -0.08 (-0.03) | |
| A vendor machine is cut off | 0.33 (0.45) | 0.23 (0.37) | 0.3 |
| A shard machine is cut off after an outage | 0.58 (0.70) | 0.31 (0.46) | 0.3 |
| `egressgate audit` cannot reach the leaders | 0.92 (0.97) | 0.22 (0.25) | 0.5 |

**A cut still costs** the rest of the probe's 0.2 s, two round trips for a connection, and a third if the gate has never called that replica, because the delivery is then not deflated.
A second open connection would save them, and double the shard's connections in every night.

**The audit** used to wait 0.5 s for the journal of a replica that it could not reach. It now stops waiting for a straggler whose repeat is lost too, and a connect
counts as lost at once while an earlier one is unanswered. Reading the model log's head beside the witnesses took the fault-free audit from 1.22 s to 1.09 s,
but was [undone](bugs/model_log_key_rotation_stalls_audit.md).

**Two machines cut** did not improve: +0.62 s before and +0.64 s after. Its time is the election, and then the new leader's requests in series. One of those was needless: a waiting release
asked for its own round of cosignatures, to learn the time, while the leader's first round was running. Using that round changed the medians of three alternating runs from
+0.67, +0.58 and +0.56 s to +0.50 s in each, against a target of +0.75 s.

## What remains

A TCP relay acknowledges packets even when its own connection to the server is lost. A request behind one is repeated after 0.6 s, and a handshake only after 10 s, because
repeated handshakes are what collapsed an overloaded server.
