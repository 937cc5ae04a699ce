# Where the time of an adapter night goes

## 0.7.0, with three runs of each case

**Method.** As in the sections below, at `db4244b0`, on [the LLM night's](llm-night.md#round-4) site and shard machines. A barrier starts each night once all machines have checked the previous one.
Their copy of the code had that round's window of a sixth, which no file this small reaches. The limit is 3.8 s. These processors' own rates gave 4.0 s, which is not used.
[The manual](../docs/performance.md#the-adapter-night) has every night but one, which passed midnight and repeated a window; the benchmark no longer does that. The table shows the third.

| Phase | Half had finished, s | 90% | All | Share until 90% had finished | The site is |
| --- | --- | --- | --- | --- | --- |
| Set-up and reading | 0.35 | 0.75 | 2.03 | 8.8% | computing |
| The roster's proof | 0.54 | 0.91 | 2.08 | 3.2% | waiting for the witnesses |
| Totals, noise and replication | 0.86 | 1.26 | 2.19 | 6.2% | sending, computing, and on disk |
| Cosigning | 1.04 | 1.49 | 2.34 | 3.5% | waiting for the witnesses |
| Entries to the shard | 1.28 | 1.80 | 2.74 | 5.0% | waiting for the shard |
| Chunks to the shard | 3.93 | 4.85 | 6.91 | 47.4% | sending |
| Finished | 3.94 | 4.86 | 6.94 | 25.1% | idle |

| Until 90% had finished | CPU busy | Taken by the host | Disk busy | Mbit/s | Cores of the shard replica |
| --- | --- | --- | --- | --- | --- |
| Each site machine | 30 to 47% | 0 to 48% | 2 to 15% | Sends 28 to 35 | |
| The vendor's three | 39, 36, 38% | 3, 17, 2% | 18, 22, 14% | Receive 593 to 603 | State 0.43 to 0.47, workers 0.65 |

The uplinks offered 17, 422, 876, 932, 935, 1,000, 964, 735, 328, 113 and 31 Mbit/s in successive half seconds. The long tail is 2.1 s.
**The last six sites** all had 250 ms, and five of them shared the one machine whose host took about half of its time, in nearly every night.

| Target | Result | What stands in the way |
| --- | --- | --- |
| p99 of 1.5 times the limit | **Missed in four of five:** 1.55, 1.68, 1.53, 1.38, 1.63 | The vendor's link is idle for the first second, while 17 sites share eight cores, and then full. One slowed machine has 5% of the sites, and so decides the p99. Plain TCP alone has 1.5 to 2.0 |
| 2 times with a slow machine | 1.54, 1.56, 1.88 | |
| 2 times with a silent machine | 1.90, 1.83, 1.89 | One site of 4 Mbit/s and 250 ms took 12.8 s, which was not traced |
| 1.1 copies | 1.05 to 1.08, and 1.10 in the second night | |
| `releaser serve` 4 times as fast as Flower's float32 | **Missed:** its p99 is 3.1, 3.9 and 3.7 times as fast | A quarter of Flower's p99 is 4.9 s, and plain TCP took 5.6 to 7.5 |
| And as fast as its int8 | 1.5 to 1.6 times as fast at p99. Flower's median is lower, at 2.9 to 3.2 s against 3.3 to 4.2 | It stores nothing, and asks no witness |

[A fourth round](ingest-files.md#a-fourth-round-the-fixed-cost-of-a-release) has the shard's CPU time, and [the LLM night](llm-night.md#a-window-of-a-sixth) a large upload on quiet machines.

### A burst of reads saturates a replica

After each night, all 340 sites read their file back from the same replica at once, in three requests, each on a new connection and with a timeout of 10 s. That usually takes 5 to 15 s.
After the first night, that replica's state process used a whole core for 80 s and sent almost nothing, and the other two followed for 15 and 25 s. The three replicas' memory grew from 0.75 to 3.1 GiB, and stayed there.
The second night started during that time: its p99 was 6.4 s, but three sites took 7.9, 12.9 and 24.6 s. Nothing was lost. **The cause is open.** It did not last long enough again for a profile.

## 0.7.0 with paced uploads

**Method.** As in the next section, at `50c04c33`, with [paced uploads](upload-pacing.md), and without a second fleet. The limit is 3.75 s. The table shows the second of four nights.

| Phase | Half had finished, s | 90% | All | Share until 90% had finished | The site is |
| --- | --- | --- | --- | --- | --- |
| Set-up and reading | 0.28 | 0.50 | 2.07 | 7.4% | computing |
| The roster's proof | 0.44 | 0.72 | 2.12 | 3.1% | waiting for the witnesses |
| Totals, noise and replication | 0.67 | 0.94 | 2.22 | 4.9% | sending, computing, and on disk |
| Cosigning | 0.85 | 1.19 | 2.28 | 3.7% | waiting for the witnesses |
| Entries to the shard | 1.09 | 1.59 | 2.37 | 5.3% | waiting for the shard |
| Chunks to the shard | 3.79 | 4.51 | 5.53 | 50.8% | sending |
| Finished | 3.79 | 4.52 | 5.53 | 24.0% | idle |

The vendor's machines were 32 to 43% busy, and the sites' 23 to 49%. The uplinks offered 26, 658, 981, 935, 976, 1,040, 927, 641, 192 and 14 Mbit/s in successive half seconds.
The long tail is 1.0 s. The last seven sites all had 4 Mbit/s and 250 ms, and their connections were sending for all but 0.04 s of their upload. **So the links are the bottleneck.**

| Target | Result | What stands in the way |
| --- | --- | --- |
| p99 of 1.5 times the limit | 1.62, 1.38, 1.48, 1.79; with the first pacing on other machines, 1.43 to 1.51 | A first night reads 0.4 s longer. In the fourth, a site machine lost 56% of its time, and its uploads slowed without any loss, probably because the pacing took the emulated links' jitter for a queue |
| 2 times with a slow machine | 1.56 | |
| 2 times with a silent machine | 2.06, 1.99 | It fails after 3.1 s, gates repeat after 1.25 s, and the worst link then needs 3.2 s |
| 1.1 copies | 1.06 to 1.08; with eight shards and 68 sites on one machine, 1.10 and 1.08 | |
| 50 and 80 MB for each CPU second | Medians of 45 and 80, in nine rounds each | [Flat profiles](ingest-files.md#a-third-round-of-profiles) |
| A large upload within 15%, and 30% behind nginx | Met, except at 1 Gbit/s and 20 ms: 0.97 to 1.40, and 1.32 to 1.92 | About 0.2 s for the first requests and the last forward, beside 0.55 s |
| A backlog in 1.41 s | 1.55, 1.34, 1.43, 1.64 | [The start of the upload](adaptive-upload.md#a-second-review-with-traces-of-each-request) |
| A small release in 0.1 s | p99 of 0.11 to 0.17 s, and a median of 0.05 to 0.08 s | Its turns in two replicas' busy processes |
| `releaser serve` 4 times as fast as Flower's float32, and as fast as its int8 | 3.3 and 3.7 times. Flower's int8 missed its start time, and took 8.4 s in the run below | The worst link alone needs 3.6 s, and a quarter of Flower's time is 4.6 s |
| The small night and the demo no slower than 0.6.0 | Alternating: a p99 of 0.52 to 0.61 s against 0.49 to 0.57 s, and 7.7 to 7.9 s against 7.2 to 8.2 s | |

## 0.7.0 against 0.6.0

**Method.** [The adapter night](adapter-night.md) at full size, through the Python API, at `4946bc1b` and `fcc07a50` alternately: 340 sites on twenty virtual machines, and the vendor on three. Each has 8 AMD EPYC cores.
Both fleets ran at once on the same links and bfloat16 inputs, and the other one idled. Packets have 1,500 bytes, and the vendor's link is shaped. Each night has new releaser processes. The raw records were not kept.

**The limit is 3.8 s:** 0.6 to 0.7 s for the busiest site machine's hashing, clipping and noise, and 3.16 s on the vendor's link. Three runs measured that. This one's rates gave 4.15 s, which is not used.
Every site's own limit is the minimum of 4 s.

| Seconds | Median | p99 | The last | p99 over the limit | p99 slowdown | Vendor's CPU s | Copies offered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 7.0, 27.3, 7.2 | 11.3, 34.3, 23.5 | 11.4, 34.4, 23.7 | 3.0, 9.0, 6.2 | 2.8, 8.6, 5.9 | 28, 50, 34 | 1.08 to 1.14 |
| 0.7.0 | 3.9, 3.6 | **6.3, 6.3** | 8.0, 7.0 | **1.7, 1.7** | 1.6, 1.6 | 17, 16 | 1.13, 1.15 |

The CPU time is the shard's. Copies include headers, and packets that a link dropped. **The target of 1.5 times is missed,** and so is that of 1.1 copies.
Several nights were lost because a site machine was still checking the previous one: the third of 0.7.0, one with a slow machine, one with a power loss, and two of `releaser serve`. The pause between nights was 28 s, and the default of 40 s is safer.

The tables show the third night of 0.6.0 and the second of 0.7.0. Each cell has the seconds until half, 90% and all of the sites had finished that phase.

| Phase | 0.6.0 | Share until 90% had finished | 0.7.0 | Share | The site is |
| --- | --- | --- | --- | --- | --- |
| Set-up | 0.12, 0.18, 0.26 | 0.5% | 0.10, 0.17, 0.30 | 2.1% | computing |
| Reading | 0.53, 0.78, 2.04 | 2.0% | 0.49, 0.76, 3.96 | 8.4% | computing |
| The roster's proof | 0.71, 1.02, 2.26 | 0.6% | 0.66, 0.99, 4.26 | 2.8% | waiting for the witnesses |
| Totals to the gate, and noise | 0.98, 1.24, 2.44 | 0.7% | 0.88, 1.22, 4.65 | 4.2% | sending and computing |
| Replication | 0.98, 1.25, 2.45 | 0.4% | 0.96, 1.32, 4.85 | 1.7% | sending, and on disk |
| Cosigning | 1.14, 1.48, 2.63 | 0.7% | 1.16, 1.66, 5.09 | 3.5% | waiting for the witnesses |
| Entries to the shard | 1.99, 4.34, 5.83 | 5.3% | 1.43, 2.24, 5.33 | 6.1% | waiting for the shard |
| Chunks to the shard | 7.20, 23.21, 23.72 | 39.7% | 3.55, 5.13, 6.95 | 39.5% | sending, or waiting for the shard |
| Finished | 7.20, 23.23, 23.73 | 49.8% | 3.56, 5.16, 6.96 | 30.9% | idle |

| Until 90% had finished | CPU busy | Taken by the host | Disk busy | Mbit/s | Cores of the shard replica |
| --- | --- | --- | --- | --- | --- |
| 0.6.0, each site machine | 8 to 19% | 0 to 22% | 1 to 3% | Sends 7 | |
| 0.6.0, the vendor's three | 17, 11, 13% | 50, 9, 2% | 10, 4, 4% | Receive 126 to 135 | 0.61, 0.41, 0.44 |
| 0.7.0, each site machine | 23 to 49% | 0 to 45% | 3 to 20% | Sends 28 to 34 | |
| 0.7.0, the vendor's three | 31, 28, 33% | 2, 20, 32% | 12, 19, 25% | Receive 553 to 562 | State 0.36 to 0.42, workers 0.51 to 0.67 |

With 0.7.0, the uplinks offered 12, 266, 916, 1,120, 1,047, 1,005, 870, 724, 485, 222, 80 and 21 Mbit/s in successive half seconds.

**Why the last were last.** With 0.6.0, they waited for the replica on the slowest machine. With 0.7.0, the long tail is 1.8 s. Three of the last six had 4 Mbit/s and 250 ms, one read for 3.8 s, and two spent over 4 s on their chunks, which was not traced.

### Each round

Each row is a run on other machines, so only the third and fourth have 0.6.0 beside them. [Another entry](metadata-path.md) has the causes.

| Code | p99, s | With a slow machine | With a power loss | 0.6.0 |
| --- | --- | --- | --- | --- |
| 0.6.0; and with four shards | 15.3; 9.1 | | | |
| Ingest workers and large requests | 7.6 | 9.8 | | |
| The same run: and a preference for hosts that keep up | 7.8, of 323 sites | 8.7 | 10.9 | |
| And an open receive window, with other changes of that hour | 6.8, 7.1, 6.7 | 7.2 | 9.5 | 29.1, 21.0, 20.9 |
| And a slow start on reused connections | 6.3, 6.3 | 9.1 | 8.9, of 323 sites | 11.3, 34.3, 23.5 |

### What stands in the way

- **The worst links.** Such a site has its entries stored after about 1.9 s, of which three round trips take 0.8 s. Its chunks then take 3.3 s with TCP's slow start, and one lost packet in a small request adds 0.5 to 1 s.
  Plain TCP with BBR had a p99 of 5.2 to 6.6 s in the same run, without any reading, witness or disk.
- **The sites' fixed CPU time.** The vendor's link is nearly idle for the first second, while 17 sites share eight cores. Each uses 0.6 CPU seconds in its releaser and gates, and the profiles are flat.
  Where pandas is installed, PyArrow imports it in a process's first release, for 0.4 s more. These machines had none.
- **A slow machine:** the target of twice the limit was met once (7.2 s) and missed twice. In the last run, other tenants also took 35% and 50% of the two healthy machines, and the uplinks stayed near 600 Mbit/s.
- **A power loss:** 2.3 times the limit. A gate notices the silence after about 2 s, and the worst link then sends its whole adapter again, on a new connection. A shorter timeout repeats bytes on a congested link.

## 0.6.0

**Method.** [The adapter night](adapter-night.md) at full size, through the Python API, at `cc119bcf`: 340 sites on twelve virtual machines, and the vendor on three. Each has
8 AMD EPYC cores. The inputs are float32, in memory. `python -m benchmarks.adapter_night.hosts report` prints the phases, and what each machine's kernel counted.
The machines' traffic runs through tunnels that use their cores, and other tenants took up to 37% of one vendor machine's time. The raw records were not kept.

**The limit is 4.5 s.** The busiest site machine needs 10.7 CPU seconds at rates that it measured, or 1.3 s on its 8 cores: 7.17 to hash its inputs, 1.30 to clip, 1.43 to sample noise,
0.43 to hash transfers and 0.35 for TLS. The payloads then need 3.16 s on the vendor's link of 1 Gbit/s, and 3.03 s on the worst site link. If computing and sending overlapped, the limit would be 3.2 s.
The vendor's link was not shaped in these runs.

| Each night, s | Half of the sites | 90% | The last | The last, over the limit |
| --- | --- | --- | --- | --- |
| 0.6.0, one shard | 8.3, 7.7, 7.5, 6.0 | 17.3, 16.7, 16.8, 15.9 | 18.8, 17.0, 17.1, 16.2 | 3.6 to 4.2 |
| 0.5.0, one shard, alternating with those | 9.4, 9.8, 8.8 | 11.4, 12.7, 10.3 | 11.7, 12.9, 10.8 | 2.4 to 2.9 |
| 0.6.0, one shard, later | | | 17.3, 13.3, 13.6 | 3.0 to 3.8 |
| 0.5.0, one shard, alternating with those | | | 10.9, 10.3, 11.5 | 2.3 to 2.6 |
| 0.6.0, four shards | 4.8, 4.4, 4.5 | 6.6, 5.7, 5.8 | 8.1, 8.3, 7.0 | 1.6 to 1.8 |

The first row's nights delivered everything without an election, and the history checker found no violation. It was not run on the other rows.

### The fourth night of the first row

A site's release took 6.03 s at the median and 16.09 s at p99. An auditor's poll took 0.084 s at p99. The long tail, from 90% to the last site, is only 0.25 s.

| Phase | Half had finished, s | 90% | The last | Share of the sites' time until 90% had finished | The site is |
| --- | --- | --- | --- | --- | --- |
| Set-up | 0.12 | 0.16 | 0.26 | 0.7% | computing |
| Reading | 0.85 | 1.57 | 2.93 | 5.3% | computing |
| The roster's proof | 1.04 | 1.77 | 3.11 | 0.9% | waiting for the witnesses |
| Totals to the gate | 1.21 | 1.84 | 3.15 | 1.0% | sending |
| Noise | 1.48 | 1.94 | 3.21 | 0.4% | computing |
| Replication | 1.51 | 1.95 | 3.21 | 0.9% | sending, and on disk |
| Cosigning | 1.67 | 2.14 | 3.38 | 1.0% | waiting for the witnesses |
| Entries to the shard | 2.28 | 3.27 | 3.99 | 3.5% | waiting for the shard |
| Chunks to the shard | 6.03 | 15.91 | 16.15 | 39.8% | sending, or waiting for the shard |
| Receipt | 6.03 | 15.92 | 16.16 | 0.0% | |
| Other | | | | 0.4% | |
| Finished | | | | 46% | idle |

| Until 90% had finished | CPU busy | Taken by the host | Disk busy | Sending, Mbit/s | Cores of its shard replica |
| --- | --- | --- | --- | --- | --- |
| Each site machine | 16 to 25% | 0 to 14% | 2 to 5% | 15 to 17 | |
| The three vendor machines | 13, 23, 12% | 0, 37, 1% | 3, 12, 7% | 185 to 194 | 0.51, 0.78, 0.46 |

**Why the last were last.** They waited for a slower machine. About a third of the sites upload to each shard replica, and stay with it while it answers. The replica on the machine
that lost 37% of its time was saturated until 16 s, while the other two used about 0.2 cores after 6 s. With four shards, the last tenth are mostly the sites with 250 ms or 4 Mbit/s.

### What stands in the way

- A shard replica has one core, and every replica stores every byte. Four shards bring the night within twice the limit.
- A gate does not leave a replica that is slow but answers, and that replica does not put its own uploads before the files that it copies.

### Did 0.6.0 lengthen the tail?

The table suggests so, but nothing controlled the time that the hosts took. Two comparisons of 0.5.0 and `12d4de9a` therefore ran on one machine with 32 cores that ran nothing else,
with 340 sites and small bfloat16 inputs, in three alternating runs each. No night had a violation.

| p99, s | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `--contracts 30`: each run's first night | 20.9, 15.2, 15.0 | 16.0, 15.8, 14.9 |
| Its second and third nights | 12.3, 11.9; 10.7, 10.4; 10.5, 12.6 | 11.8, 11.6; 11.6, 11.4; 11.6, 15.1 |
| `--contracts 10 --no-auditors`, while one shard replica is paused for 5 ms in every 12: the first night | 25.7, 21.3, 22.1 | 24.6, 24.3, 23.3 |
| Its second night | 18.3, 16.4, 16.3 | 17.8, 17.7, 16.5 |

The ranges overlap, and an equally slow replica gives 0.5.0 the same tail. In that second night, the median site took 9.4 to 11.4 s and 10.3 to 10.6 s. So the difference on separate machines did not reproduce, and remains unexplained.
The shard used about 8% more CPU time: 25 to 27 s against 23 to 25 s for its three replicas, and 34 to 35 s against 30 to 32 s with the slow one.

### Earlier figures of the manual

They have twelve site machines, float32 inputs and no limit on the vendor's link. The first two rows are of 0.6.0, and the others of 0.5.0.

| Night | Roofline, s | p99 of each night, s | Maximum, s |
| --- | --- | --- | --- |
| Python API | 4.5 | **18.2, 16.9, 17.0, 16.1** | 18.8 |
| The same with four shards | 4.5 | 8.3 or less, in three nights | 8.3 |
| 34 leaders killed or paused in mid-upload, resets at 34 sites, and 0.5% loss | 4.8 | 11.5, 11.4, 11.4 | 11.8 |
| The same, and a shard replica loses power | 4.8 | 15.4, 13.3 | 16.6 |
| One of the vendor's three zones is lost | 4.8 | 13.1, 14.0 | 14.5 |
| `releaser serve`, from its send time | 3.2 | 8.6, 12.8, 10.1 | 12.8 |
| Flower 1.42 with TLS sends float32 tensors, without noise or storage | | 20.9, 19.2, 17.6 | 21.6 |
| Plain TCP sends one byte for each value | 3.2 | 5.4, 8.3, 8.2 | 9.3 |
