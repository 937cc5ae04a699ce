# Why entries reached the shard late, and distant sites were last

**Problem.** In the adapter night of 0.6.0 on separate machines, half of the sites had committed after 1.0 s, but their entries were on the shard only after 3.1 s. The whole night may take 5.7 s.
On one machine and without payload files, 340 scripted sites have their cosignatures and their receipts after 0.57 s (`vendor_load night`). So the delay needs the payloads, the links or both.

**The questions for separate machines.** With 340 real gates, the vendor and the emulated links do not fit in 32 cores. Which of a gate's requests wait, and where? What remains without the limit of one core?
Each gate logged the times of its requests, and each server those of its handlers. [Another entry](where-the-time-goes.md) has the layout and the final figures.

## Entries waited behind chunks

| One night each; seconds from the start, at the median and 90% | Committed | Cosigned | Entries stored | Receipt, at the median and p99 |
| --- | --- | --- | --- | --- |
| 0.6.0 | 1.12, 1.49 | 1.26, 1.66 | 2.58, 5.05 | 10.4, 15.3 |
| 0.6.0 with four shards | 1.24, 1.60 | 1.42, 1.83 | 1.79, 2.50 | 5.1, 9.1 |
| The first ingest workers | 1.14, 1.41 | 1.32, 1.65 | 1.79, 2.51 | 4.0, 7.6 |

**Wrong guesses:** the witnesses, which answered within 0.03 s of a round trip on healthy machines; handshakes; and the majority's read. With 0.6.0, a delivery spent 0.4 s in its handler and as long again before it, in an event loop that chunks filled.
With workers, its handler takes 0.04 s on a healthy machine.

## What the traces showed next

| Finding | Evidence | Change |
| --- | --- | --- |
| **A quarter of the uploads at 250 ms never left a receive window of about 57 KB** | They took 4.6 to 5.5 s at any link rate, and were exactly those without a retransmission. The others took 2.3 to 3.1 s at 10 Mbit/s or more | The server enlarges the buffer when it starts to read a large body |
| **A third of the sites stayed with a slow machine** | Other tenants took up to 57% of one. With four shards, a tenth of the sites at 20 ms then needed over 7.5 s, against a median of 3.6 s | A gate prefers replicas on hosts whose witnesses keep up |
| Every site at 250 ms hedged its first deliveries | The hedge was due after 0.2 s, before the acknowledgement could return. 340 sites sent 536 requests, and closed warm connections | Only the loss detector judges unacknowledged bytes |

**The window.** Linux 7.3 tunes it by the bytes that are read in a round trip, and a packet that arrives out of order enlarges it too. Why the tuning stuck was not traced, and it did not stick on one machine.
There, the window still limited a distant upload for 0.1 to 0.6 s, and now does so for at most 0.1 s. `SO_RCVBUF` would end the tuning, and an unprivileged process gets at most `net.core.rmem_max`. A momentary `SO_RCVLOWAT` has neither drawback.

**The slow machine.** An adapter is one request, so a trial of another replica comes too late. But each gate asks every witness twice before its first byte leaves, and `vendor init` puts witnesses and replicas on the same hosts.
On the slow machine they answered after 0.2 to 0.5 s, and elsewhere after 0.01 s. A host now comes last while it answers over 0.05 s later than the first. A gate keeps connections to two replicas, so that the change costs no handshake.
Where witnesses have hosts of their own, this does nothing. By itself, with one machine at a quarter of its speed, in one night each:

| | Entries stored: 90%, p99 | Receipt: median, p99 | Requests with chunks to the slow machine |
| --- | --- | --- | --- |
| Without | 3.9, 5.2 | 6.1, 9.8 | 72 of 403 |
| With | 2.7, 3.2 | 5.0, 8.7 | 6 of 374 |

## Reused connections overflowed the link

**The questions for the third and fourth runs:** do these changes remove the tail, which one machine did not reproduce, and how does the result compare with 0.6.0, plain TCP and Flower on one layout?

With the open window, a first night's p99 was 6.8 s, against 7.6 and 7.8 s in the run before. But later nights were no faster. Their uplinks offered 1,500 Mbit/s to a link of 1,000, and distant sites' entries took up to 2.8 s longer than a round trip.
BBR resumes at its last rate after any idle time, and most sites had measured theirs while others were idle. A connection now returns to Reno after 5 s of idleness, which restarts its window, and takes BBR again with its next large body.

A variant of `benchmarks.shared_link` reproduced it: 68 sites share 200 Mbit/s, keep their connections, and send 10 KB of entries first. Cells cover five nights after the first, in one run each, or two for the second and last rows.

| Option | The last entries are stored, s | The last site, s | Copies offered |
| --- | --- | --- | --- |
| Unchanged | 3.1 to 3.8 | 5.7 to 7.0 | 1.23 to 1.46 |
| **Every connection restarts** | 1.9 to 2.5 | 5.1 to 6.2 | 1.08 to 1.10 |
| Only those below 100 ms restart | 3.1 to 3.5 | 6.0 to 9.8 | 1.19 to 1.32 |
| Those use CUBIC instead, and the others keep their rate | 3.0 to 3.1 | 5.4 to 6.6 | 1.12 to 1.20 |
| All restart, and those below 60 ms use CUBIC | 1.9 to 2.6 | 5.2 to 5.9 | 1.08 to 1.10 |

The last row ties with the second, and CUBIC would be slow on a lossy link. On separate machines, a second night's copies fell from 1.32 to 1.15.

## After a power loss

An upload has two remedies for a silent replica: its call's hedge, and the race's trial. The race judged the hedge by the lost attempt's progress, cancelled it after 1 to 2 s, and started a third copy. It now judges the newest attempt.

## Rejected

- **The roster's proof during the reading** would save distant sites 0.27 s. It would show the vendor [how long the reading takes](roster-proof.md).
- **Two or three connections for a distant adapter,** to shorten its slow start. The last of 68 sites took 4.0 to 4.7 s and 4.9 to 5.1 s, against 4.3 to 4.5 s with one. Two gained 0.4 s after a lost zone.
- **Leaving a silent replica as soon as a trial ends.** The last site tied after a lost zone (8.6 to 8.7 s against 8.4 to 8.7), and in one run at 25% loss the link carried 3% more bytes.
