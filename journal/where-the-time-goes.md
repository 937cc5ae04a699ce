# Where the time of an adapter night goes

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

## The fourth night of the first row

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

## What stands in the way

- A shard replica has one core, and every replica stores every byte. Four shards bring the night within twice the limit.
- A gate does not leave a replica that is slow but answers, and that replica does not put its own uploads before the files that it copies.

## Did 0.6.0 lengthen the tail?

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
