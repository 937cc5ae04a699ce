# The vendor's CPU time for one site

**Problem.** A site's night cost about 3,950 us on three shard replicas and 690 us on each witness, and 9,600 us on the shard when plans
differed. The aim was half, whatever the plans. **It is met only for plans that differ.**

`benchmarks.vendor_load night --baseline --sites 1300`, on a busy 32-vCPU machine. Eight vendors took turns for six nights. A cell is the median
and the range of the ratio to 0.2.0 with one plan in the same turn, which took 3,605 us on the shard and 693 us on each witness.

| Each row includes those above it | Shard | Witness |
| --- | --- | --- |
| Signatures on the event loop, and larger batches from a long queue | 0.97 (0.90-1.05) | 0.85 (0.79-0.96) |
| Fewer garbage collections | 0.94 (0.84-1.02) | 0.93 (0.75-1.01) |
| A schedule for each ledger, and a saved ledger names its plan by digest | 0.91 (0.84-0.96) | 0.89 (0.82-0.94) |
| Python 3.14 from conda-forge instead of 3.11 | 0.80 (0.70-0.88) | 0.90 (0.73-0.93) |

| Plans and budgets that differ | Shard | Witness |
| --- | --- | --- |
| 0.2.0 | 1.87 (1.76-2.57) | 1.08 (0.88-1.17) |
| A schedule for each ledger, and larger caches of keys and chains | 0.98 (0.85-1.19) | 0.91 (0.83-1.03) |
| All changes, on Python 3.11 | 0.93 (0.85-1.17) | 0.97 (0.85-1.03) |

A witness does the same work whatever the plans, so the noise is about 8%. Only the schedule and the interpreter exceed it by themselves. The
changes to the collector and to the saved plan stay because they shorten pauses ([overload](overload.md)).

**Schedules.** A larger global cache would have kept 65,536 decoded plans, including those that no site uses any more. Each ledger now keeps its own
last schedule, without the decoded plan. A new period of another length still computes each one again, in that night.

**A witness's signature cache** now spans a fleet's rechecks, which repeat the same three signatures. It does nothing for a night, and was not timed.

## What remains

| Share of CPU time, on Python 3.11 | Shard | Witness |
| --- | --- | --- |
| The interpreter | 39% | 40% |
| libsodium | 14% | 33% |
| The kernel | 18% | 11% |
| OpenSSL, for TLS and SHA-256 | 11% | 5% |

No Python function has more than about 5%. A witness could not halve its time even without an interpreter, unless Ed25519 became faster.

| Option | Why not |
| --- | --- |
| aws-lc's Ed25519: 0.92 and 0.80 in a prototype | It needs Rust to install. |
| An Ed25519 verifier of our own in C | Unreviewed curve arithmetic would decide every trust question. |
| Native matching of a run of entries: 0.83 in a prototype | A second ledger parser. |
| Native tree hashing: 0.95 in a prototype | It needs OpenSSL's headers, or a SHA-256 of our own. |
| Fewer calls in the loop that decodes a run | 77 to 75 us, within the noise. |

**The verification thread is gone.** It called libsodium through a pointer from PyNaCl's private module, and PyNaCl has no public call that verifies
several signatures without the GIL. A night of 340 sites is no slower without it ([overload](overload.md)). One shard process under single-release
deliveries loses 9%: 1,650 a second against 1,820 side by side, with 5% less CPU time for each.

## Refilling an empty replica

`benchmarks.shard_refill --sites 170`: a year of history, 1,179 MiB, on 8 vCPUs, while 20 other sites each have a night every second.

| | Seconds | Peers' CPU seconds | Slowest night |
| --- | --- | --- | --- |
| Reading, hashing, writing and syncing the bytes | 4.2 to 6.8 | | |
| Both peers start with the same sites, and a timeout pauses the refill | 33.9, 32.9, 34.9 | 13.2 to 14.0 | 1.2 |
| The peers divide the sites, and progress continues it | 31.7, 31.8, 30.7 | 9.9 to 11.1 | 1.2 |

That is 4.5 to 7.4 times the copy, and 10 times on a faster disk, so the aim of 3 times is **missed**. It extrapolates to 13 minutes for a year
of 4,250 sites. Two runs of an earlier commit took 33.8 and 28.2 s, so the gain of the last row is not established.

**Wrong guess.** Duplicate transfers were expected to dominate. The replay of the ledger is half of the refilled replica's time, on its one event
loop, and each replica must make it. Replaying sites in several processes would meet the aim, and was not built.
