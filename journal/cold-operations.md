# The cost of a commit, a barrier and an RPC with cold caches

**Problem.** The fleet night is CPU-bound, and its profile is flat. The aim was to halve the CPU and latency of a Raft commit,
a read barrier, an RPC and a new connection. **That was missed:** their CPU fell by 28%, 22%, 10% and 5%.

## Measuring

Consecutive runs of one commit differed by up to 4x on the shared 32-vCPU machine. So two versions ran at the same time on the
same cores, with aligned starts; two copies of one version then agree within 4%. Absolute figures still move with the machine's
load, so compare only within a table row.

`benchmarks.cold_operations` ran 20 groups of each version on 6 cores, with one operation in each group every 100 ms. The night
figures are from two fleets of 42 sites on 8 cores, with 100,000 rows each, as the mean of five nights.

`perf` on an 85-site night, before the changes, in ms for each site:

| Process | Total | Interpreter | Kernel | Of which `fdatasync` | Socket and eventfd writes | Page faults | Futexes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Two followers | 21.6 | 12.0 | 4.8 | 1.3 | 0.7 | 0.4 | 0.2 |
| Gate leader | 53.3 | 19.8 | 8.4 | 1.0 | 2.1 | 0.5 | 0.4 |

No kernel function dominates. Waking is what costs: an RPC takes its server about 0.1 ms in a tight loop, and 0.6 ms here.

## Result

Microseconds for one operation, before and after, each row from one of three paired runs. The CPU columns include the timer that starts the
operation and the heartbeats of its 100 ms, which the first row shows alone.

| Operation | Latency | Leader's CPU | Both followers' CPU |
| --- | --- | --- | --- |
| None | | 536 to 498 | 260 to 232 |
| Commit | 2,318 to 2,040 | 2,133 to 1,607 | 3,003 to 2,066 |
| Read barrier | 785 to 707 | 982 to 817 | 960 to 714 |
| Call to a follower | 745 to 719 | 814 to 750 | 651 to 586 |
| HTTP RPC to a follower | 1,174 to 982 | 1,104 to 997 | 852 to 774 |
| The same on a new mutual TLS connection | 6,455 to 6,136 | 4,023 to 3,807 | 3,581 to 3,400 |

| Change | Gain by itself |
| --- | --- |
| A minimal thread pool for `run_in_executor`, and `lseek` for `fstat` | A commit: 13% on the leader, 17% on the followers |
| A round of entries or reads replaces a heartbeat; no queue, lock or named tuple on the common path | A commit: 14% and 15%. A barrier: 18% and 23% |
| No retry schedule or `asyncio.wait` before an RPC's first failure; no semaphore below 9 handlers; structs for dataclasses | An RPC: 7% on the client, 5% on the server |
| The local cluster's clock is read only after a change | About 2% of a gate leader, by the profile |
| A follower keeps a timer that the next heartbeat will move | 4 to 6% of a follower that is idle or answers barriers |
| Keepalive is inherited from the listener | 2% of a new connection on the server, within the noise |

The first four took a night from 96.9 to 87.5 ms for each site, and a single-query release from 33.1 to 28.2 ms.

The heartbeat timer also detects a lost quorum and a stalled disk. A round therefore postpones it only if the previous round's
entries and reads have completed; otherwise steady requests would keep a failed leader from stepping down.

The first night after a start is slower in the releasers (28 against 17 ms), not in the nodes. About 2 ms of that was the import
of the `idna` codec, which now happens with the HTTP client's.

## Trade-offs that were built and rejected

Both are in `benchmarks/alternatives/raft_variants.py`, and run with `benchmarks.cold_operations --variant`.

| Design | Night, ms for each site | Why not |
| --- | --- | --- |
| Sync on the event loop | 63.9 to 60.7; a commit's CPU -15% | A sync of 0.75 s would depose a leader, and a hung disk would silence the node's monitoring and signals. |
| The second follower gets entries only with heartbeats | 53.0 to 51.3 | Acknowledged records stay on two disks for 250 ms, and a commit no longer takes the faster of two followers. |

## What failed

- **A sync thread in C that never takes the GIL.** It tied with the same loop in Python, and gained 1% of a night over the pool.
  The cost was `concurrent.futures`, not the GIL.
- **Compiling Raft and the disk layer with mypyc:** 3% of a commit. Cold bytecode was a wrong guess for the main cost.
- **Huge pages for the heap:** 3 to 4%, for memory that the forked nodes would no longer share.
- **`SCHED_BATCH` for the gates:** 20% fewer context switches in a leader, and 1% less CPU.
- **A garbage collection threshold of 20,000:** nothing. Collection is 1% of a night.
- **A log file filled with zeros in advance**, also with `O_DSYNC` or `O_DIRECT`: a small append still blocks three times, and
  the CPU differences were within the noise. This ext4 has no journal; a file system with one may gain more.
- **X25519, and Ed25519 certificates as well:** 4% and 5% of a new connection, too little to change a default.
- **Leaving the root certificate out of the handshake:** 12% on the client and 15% on the server. OpenSSL sends it because it is in
  the trust store, and Python can turn that off only through a pointer into a private structure.
