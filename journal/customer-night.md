# The night that customers have

**Problem.** Every fleet benchmark read small files from the page cache, kept its connections open, and used packets of 60,000 bytes. A real site
reads 2 million rows from an object store, after an idle day, across a real network. The target for that night is a p99 of 3 s.

## Method

`benchmarks.fault_matrix run --store-hosts ... --close-connections --fleet-delay-seconds 0.8 --peak-seconds 1.2 --timeout-seconds 120`, on the
machines of [fault-matrix.md](fault-matrix.md), with an MTU of 1,500 bytes, CUBIC and 80 ms to the vendor.

- Eight sites are timed, from the call of the Python API to the verified receipt. Each has an 8-vCPU machine. Its resident releaser gets four of them, and
  `benchmarks/s3_mock` the other four, over HTTPS on loopback, because the tunnels between machines carry only a few hundred Mbit/s.
- Half of the sites have one Parquet file and half have 200, with a text column of 500 bytes that no query reads.
- Their gates have three 4-vCPU machines. The other gate machines are saturated by 170 replicas each, which no customer's machine is.
- The other 332 sites read small files, and start 0.8 s later, so that they reach the vendor at about the time of the faster timed sites.
  Timing all 340 would have taken 2,720 vCPUs.
- Before each night, the vendor resets every connection from a gate machine, and the store resets the releaser's.

## Results

Three runs of 0.2.0 (`2b78131`) alternated with runs of `6edcc49`, `619f56b`, `2dc83a8` and `d923bc7`, and one of `a61877d` followed. The table pools
the last three, which have the final reader. Cells are seconds over all timed sites and nights. Every value was checked, all 340
sites delivered everything, and the history checker found no violation.

| Night | Samples | p50 | p90 | p99 | Maximum | Samples of 0.2.0 | Its p50 | Its maximum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **No fault** | 272 | **2.58** | 3.68 | **4.64** | 4.90 | 32 | 31.0 | 46.3 |
| Of those, one file | 136 | 2.32 | 3.02 | 4.64 | 4.71 | 16 | 29.8 | 31.0 |
| Of those, 200 files | 136 | 2.80 | 4.05 | 4.61 | 4.90 | 16 | 45.3 | 46.3 |
| A vendor machine is lost | 72 | 2.56 | 3.76 | 4.73 | 4.73 | | | |
| A vendor machine and one of the timed sites' gate machines are lost | 136 | 2.82 | 3.60 | 4.44 | 4.65 | 24 | 31.2 | 46.4 |
| The first night of all processes | 24 | 3.09 | 4.66 | 5.78 | 5.78 | 24 | 31.7 | 48.7 |

**The target is missed.** 76% of the fault-free samples were within 3 s. The three runs had a p99 of 2.83, 4.64 and 4.90 s. The slow samples come from
machines on which the same read took 7 to 9 s of CPU time instead of 4 to 6. Which machines those were changed within minutes, and some reported much
stolen time, so we attribute the tail to the hosts. We did not repeat the first run's commit to exclude a regression.

**200 files were the slow case.** At `6edcc49` they took 3.3 to 6.2 s, against 2.1 to 2.5 s for one file, which led to further work on medium Parquet
files. In that run each layout had its own machines, which confounded the two, so later runs swapped them. On idle machines, HTTPS, glibc's
allocator thresholds and Arrow's system allocator were each within the noise of two runs. The last saved 130 MiB.

## One site under `releaser serve`

`benchmarks.site_night` on eight 2-vCPU machines, with round trips of 82 ms to the vendor and 1.5 to 3 ms inside the site. Gates reach the vendor
through the benchmark's proxy, which adds a round trip inside the site to each of theirs. Three runs of three nights each, alternately: 0.2.0 against
`3db28eb`, `6edcc49` and `619f56b`. Cells are the median and the worst night, in milliseconds from the send time. Every value was checked.

| Connections | 0.2.0 | Now |
| --- | --- | --- |
| Open | 346 (353) | 259 (282) |
| Closed during the day | 730 (749) | 250 (275) |
| Dropped by a firewall | 6,522 (6,564) | 257 (274) |

The state of the connections no longer matters, but **the target of 230 ms is missed** by 20 to 30 ms. The two round trips to the vendor take about 170 ms.
