# Distributed MinIO

**Problem.** Only one process of MinIO had been timed. What do several machines carry, what does a dead one cost, and does a confirmed object survive a power loss?

**Method.** `benchmarks.store_throughput`, with MinIO of 2025-01-20 on ext4, `obstore` without TLS, and one name with every machine's address. Each cell is one run of 4 s, in MB/s.
The machines' tunnels carry about 3 Gbit/s each, and their hosts took up to 60% of their time, so cells differ by a factor of two for no other reason.

| Machines and cores | Drives of an object; of those, parity | Requests in flight | 1 MiB | 2 MiB | 4 MiB | 8 MiB | Reads of 8 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 of 8 | 8; 2 | 48 | | | | 919 | |
| | | 96 to 192 | 304 | 435 | 745 | 670 | 1,012 |
| | | 288 | | | | 538 | |
| 16 of 4 | 4; 1 | 112 to 224 | | 1,059 | | 1,255 | 2,277 |
| | | 336 | | | | 1,825 | |
| The same, with synchronous directories | 4; 1 | 112 to 224 | | 1,208 | | 2,456 | |
| The same, without, and with four drives each | 16; 4 | 112 | | | | 1,280 | |

MinIO used 0.8 to 1.5 cores of each machine, and the tunnel as much. A put waits for the slowest machine of its erasure set, so small sets did best.
On other machines, puts of 2.5 MiB reached about 1,450 MB/s with 144 in flight, and 970 with 960, at a p99 of 6 s. Without synchronous directories, those were 1,700 and 1,600. Objects of 256 KiB reached 1,200 a second, or 1,800.

**A silent machine** held the puts of its set for 26 s or more, and 49 of 2,941 had no answer after 40 s. Afterwards the store took 1,600 MB/s again. The key selects the set, so only a put under another key avoids that wait.

**A power loss of all machines,** about a second after the last put, **lost 5 of 252 confirmed objects.** MinIO syncs its files, but not their renames.
With `chattr +D` on the drives' directories, it lost none of 104. Each is one trial. The manual therefore requires that attribute, or the mount option `dirsync`.

## When a worker hedges

**Problem.** In the LLM night with faults, the store received four bytes for each that arrived. A held put occupies one of a worker's twelve slots until its hedge wins, so more slots or an earlier hedge were expected to help.

**Method.** 24 processes on twelve machines offered the night's 1,150 MB/s to 24 store machines for 7 s, as writes of 3 MiB at random times, through the worker's own client and hedger. After 2 s, another store machine went silent in each trial.
A write's time includes its wait for a slot. Each cell has two trials, in which the host took 24 to 53% of the most affected store machine's time.

| Slots | A hedge starts after | Silent machine | Median, s | p99, s | Attempts of a write |
| --- | --- | --- | --- | --- | --- |
| **12; kept** | **4 medians, and 0.5 s** | No | 0.10, 0.08 | 0.41, 0.55 | 1.00, 1.02 |
| | | Yes | 0.13, 0.14 | 1.27, 1.31 | 1.20, 1.19 |
| 24 | The same | Yes | 0.14, 0.11 | 1.38, 1.56 | 1.24, 1.29 |
| 12 | 2.5 medians, and 0.25 s | Yes | 0.25, 0.11 | 1.82, 0.82 | 1.64, 1.27 |
| 24 | The same | Yes | 0.10, 0.11 | 0.86, 0.83 | 1.36, 1.31 |
| | | No | 0.07, 0.07 | 0.32, 0.33 | 1.02, 1.04 |

**The guess was wrong.** The slots are no limit, and a silent machine adds only the fifth of attempts that its set and its address explain. An earlier hedge gains 0.45 s at p99, or 3% of a night, but in one trial it added a third to the store's load and lost 0.5 s. So nothing changed.

Nights in which hosts took 40% or more of several store machines still had 1.3 to 2 attempts for each write, so two further series looked for a setting that limits those.

| Offered, without a silent machine | Setting | Result, in two trials each |
| --- | --- | --- |
| 1,340 MB/s in writes of 4 MiB, with little time taken by hosts | Six slots; a least delay of 1 s; 8 medians; half the credit for a winning hedge | All tie with the present ones: a median of 0.07 to 0.09 s, and 1.00 to 1.02 attempts |
| | No hedges | A p99 of 0.18 and 1.84 s, against 0.25 and 0.46 |
| 1,700 writes of 1 MiB a second, each under three new directories | The present ones | Of about 8,600 writes, 2,100 and 4,400 were unfinished 4 s after the load |
| | Half the credit | 460 and 4,500 |
| | A least delay of 1.5 s | 3,300 and 3,700 |
| | No hedges | 7,200 and 8,500, while the store was 7% busy |

**So hedges matter most under overload:** without them, all slots end up waiting for the one set with a slow machine. No setting was better in both trials.
