# One schedule for every call

**The problem.** Three hedges and seven backoffs each handled one fault. A token bucket kept [hedges](hedged-requests.md) from multiplying an
overload, so after an outage it also kept them from working: a replica that was cut off then cost 33 s. No client repeated a request on a new
connection, so a firewall that forgot its connections cost 6 to 19 s. A slow upload looked like silence, and was sent three times.

## Telling a slow server from a bad path

A copy helps against a bad path and harms a slow server. The schedule needs evidence of which it faces.

| Option | Result |
| --- | --- |
| A budget of hedges | Removed. It measures the past, not this call. |
| An allowance for the size of the body | Not built. At 100 kB/s, a hung leader would cost wide totals 5 s. |
| **The kernel's count of acknowledged bytes** | Kept. It shows progress, unless a relay buffers the upload. |
| **Interim replies (102) while a server receives a body** | Kept inside an organisation. Across the boundary the request's schema is closed, so a delivery cannot ask for them. |
| A completed TLS handshake as the sign of life | The first version. It collapsed; see below. |
| **An accepted TCP connection as the sign of life** | Kept. The kernel accepts even while the process is far behind. A proxy hides it. |
| Leave a busy server after its third refusal | Each site paid 1.7 handshakes and 7.8 refusals, with servers that were as busy. |
| **Stay for half of the call's time** | Kept if two servers are busy: 0.4 handshakes and 2.8 refusals. A limit must exist, because "busy" is unsigned. |

`python -m benchmarks.vendor_load night --sites 2000`, with all replicas of the overloaded role on one core. These are single runs on a busy machine.
The times are those of the last site.

| Overloaded role | Without timers | First version | Kept version |
| --- | --- | --- | --- |
| A shard of 0.2.0, which is silent | 16.1 s | 41% unfinished after 60 s | 19.3 s, with 1.15 requests for each site |
| Witnesses of 0.2.0 | 5.7 s | Not run | 8.5 s |
| A shard that says "busy" | 14.4 s | 22.9 s | 14.7 s, with 1.01 deliveries for each site |

The wrong guess was that copies of requests cause a collapse. Here handshakes did: they took longer than the call's 5 s, so each call discarded
its handshakes and the next began new ones. Requests for the mirror's head alone started 49,000 repeats. A request now continues the pending
handshake of an earlier one.

## Forgotten connections

A second connection that is kept open for hedges is forgotten together with the first. So every attempt after silence opens a new one, and the probes that
kept a second connection open are gone. That costs a hedge two more round trips. [lost-connections.md](lost-connections.md) has the later rule that detects them.

Peer links needed their own rule, because no call owns them. Acknowledgements in the protocol would need a negotiation with 0.2.0, and a saturated
peer would miss them. The kernel's acknowledgements need neither. They do not reveal a TCP relay that acknowledges and then drops the data.
The latest frames are repeated on the new link, or a shard's round would wait for its 2 s timeout. They go only to a certificate with the
same serial, because a frame can hold totals.

## Results on one machine

| Case | Before | After |
| --- | --- | --- |
| `nft` drops every established connection, five nights | +8.6 s, and an election each | +0.44 to 0.57 s, no election |
| A shard replica is cut off 10 s after an outage; the whole command | 33 s | 0.78 s, and 0.85 s without the outage |
| Every vendor node reboots during a release, five nights | Not run | Delivered before the last node is ready |
| One shard replica and one witness share 10 Mbit/s, with 340 scripted sites | Not run | p99 +0.33 s in the first night, then +0.11 s and +0.06 s |
| 512 KiB of totals at 250 kB/s | 3 uploads | 1 upload |
| The same delivery, through a proxy that buffers | Not run | 1.9 and 2.5 copies, then 1 once the latency is known |
| Gates restart while each name lookup takes 5 s | No release | 11 s: one lookup for the peers, and one for the vendor |
| Seven nights of 680 sites after an outage, two runs | 6.3 s and 4.4 s | 4.4 s twice, but 1.5 and 1.7 requests for each site instead of 1 |

With 64 sites on six saturated cores, 1,344 fault-free releases caused 36 extra attempts and no election. A client whose own timers fire late waits
longer, as the leader's detectors do. A call costs 81 µs of CPU, where the old client of a leader took 12 µs.

## A queued request is not a lost one

The first schedule made the fault-free `serve` night of 340 sites slower than 0.2.0: a p99 of 0.89 to 1.20 s, against 0.62 to 0.69 s. We suspected
the path checks. A trace of every request showed another cause. A server queues up to 0.5 s of work without refusing, but clients repeated after 0.2 s,
each time on a new connection. In two nights on a busy machine, the 1,360 needed witness requests became 2,900 and 3,200, gates opened 1,800 and 1,900
connections, and the witnesses' CPU time doubled. The test with 64 sites never filled a queue.

The kernel's acknowledgement tells the two cases apart:

| Evidence | Rule | What it corrected |
| --- | --- | --- |
| The request is acknowledged | Its target gets no copy for 0.6 s. Another target may still be asked after 0.2 s, and a leader's followers on their open connections. | The repeats above |
| The request is acknowledged, and the previous call was slow | It is overdue after twice that call's time, up to 0.6 s. | With the first rule alone, three nights had 31, 257 and 323 cancelled copies of deliveries. With this one, three nights had none. |
| The request is not acknowledged | The client's own saturation does not extend the wait. | With a vendor machine cut off, the slowest site took 2.4 to 2.7 s on separate machines. With this section's changes together, it took 1.65 to 1.86 s. |
| No byte has arrived | A slow server on another path does not raise this attempt's delay. | After a firewall forgot its connections, one witness's new connection made the other attempts wait 3 s. |
| A handshake's segment or keepalive probe is lost | The HTTP client connects again. | No call repeats a handshake, so 35 of 340 sites stalled for 17 s, until the fault was removed. |

Three alternating runs on a quiet machine then gave a `serve` p99 of 0.73 to 0.92 s, against 0.58 to 0.67 s for 0.2.0. The vendor's CPU time was
equal again, but the releasers used 5.3 to 7.1 s instead of 1.5 to 1.7 s.

The price is that a witness's reply that is lost after the acknowledgement costs 0.6 s, not 0.2 s. So does a TCP relay that acknowledges and then drops.

Only a recheck clears a suspicion, and the first came 30 to 60 s after a release. So deliveries stayed on a follower's path long after a brief fault.
While a shard replica is suspect, the interval now starts at 3 s.

## One busy replica

Staying for half of the call's time let one faulty replica delay a call by 30 s. We first had a call ask one other replica if the first named a time
over 3 s from the call's start, and wait longer only if both were busy. That costs too much in a real overload. With 2,000 sites and the shard on
one core, one pair of runs on a busy machine gave:

| Rule | Last site | Handshakes for each site | Refusals for each site |
| --- | --- | --- | --- |
| Trust one busy replica | 14.7 s | 0.32 | 2.6 |
| Require a second after 3 s | 17.5 s | 0.98 | 4.8 |

So only a recheck uses 3 s, and a delivery 10 s. A replica that a recheck has found busy delays no release. One that first fails at the peak delays one
release by up to 10 s: a site cannot tell it from an overloaded shard without adding to the overload.

## What it gave up

A client no longer polls every 40 ms during an election, because a follower now holds its request. Followers of 0.2.0 do not, so their new leader
can be found up to 0.5 s later. A shard's rounds between its replicas, and its background repair, keep their own timeouts: a round asks every peer once,
on the only path there is.
