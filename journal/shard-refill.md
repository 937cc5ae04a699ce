# Refilling a shard replica

**Problem.** An empty replica replayed every leaf through the ledger, at about 12 µs each, so small payloads took 20 times as long as a plain copy. The target is 3 times.

| Option | Result |
| --- | --- |
| Copy a peer's `mirrors.log` and database whole | Not built. Both change during the copy, and the replica could verify no site before the end |
| Append each page at once, and install the state at the end | Not built. After an abort, a rebuild would apply records that the running replica had ignored |
| Collect one mirror in memory, then append it together with the peer's ledger | Chosen. The state always equals a replay of the log, so there is no new stored state |

A transfer verifies no replica: the usual exchange of heads follows it. It trusts the peer's ledger, as a copy already trusts that the peer has checked the signatures, and checks only its root against the last checkpoint.
The replay remains for gaps of under 512 leaves, mirrors of over 32 MiB, peers of 0.4.0, and peers that still hold a payload which the receiver knows to be erased.

At first the other peer's exchange replayed a site during its transfer, which discarded the transfer. Now that peer waits for it, and a transfer skips the records that have arrived meanwhile.

**Measured** with `python -m benchmarks.shard_refill --sites 34`. All processes shared three cores and one disk of a machine with a load average of 25 to 50, and the runs did not alternate.

| History | Refill | CPU of the empty replica | Relative to a plain copy | Slowest night |
| --- | --- | --- | --- | --- |
| A year of small payloads, 235 MiB, replayed | 6.9 and 7.1 s | 6.3 s | 19 and 24 | 1.1 s |
| The same, transferred | 2.6 to 3.2 s | 2.1 to 2.5 s | 5.8 to 6.9 | 0.4 s |
| 30 nights of adapters, 1,080 MiB (`--nights 30 --rank 8`), before | 9.7 and 9.9 s | 10 to 11 s | 2.3 and 3.9 | 0.6 s |
| The same, after | 7.9 to 13.2 s | 9 to 13 s | 1.3 to 2.5 | 0.8 s |

Files gained nothing measurable: their ratio follows the plain copy, which syncs each file and took from 2.5 to 10 s on the shared disk.
**Small payloads miss the target by a factor of two.** No step dominates now. The receiver spends 17% on zeroing new pages and 14% on copies in memory, because each byte passes TLS, a frame, MessagePack and a log entry.

With the threshold lowered to one leaf, 300 seeds of five simulators made 776 transfers. One seed failed, [as it did without them](erasure.md#further-seeds).
