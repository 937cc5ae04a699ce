# The adapter night: method, runs and gaps

**Problem.** Nothing took a fleet's adapters from files to receipts over realistic links, so the bottleneck was unknown.
`python -m benchmarks.adapter_night` does.

## Method

**Workload.** Each site has three replicas, a releaser, and an auditor that polls each second. The plan has 39 of the fleet night's queries, and an int8 adapter with half of the default budget.
That is a rank-8 LoRA on the attention projections of Qwen2.5-0.5B: 192 tensors and 1,081,344 values. `--rank 2` gives 270,336, and `--rank 31` 4,190,208.
The k-th site has 2,000 / k contracts. Each has one float32 gradient, in parts of 100, and a log-normal number of other rows.

**Links.** Each site has a network namespace, with CUBIC and packets of 1,500 bytes. The seed draws its rate from 4, 10, 30, 100, 300 and 1,000 Mbit/s, and its round trip from 20, 40, 80, 150 and 250 ms.
Ten sites, or a quarter of a small fleet, are then given 4 Mbit/s and 250 ms. With seed 1, 19 of 340 have that link, but the largest of them has only 61 contracts, so run other seeds too.
A link's queue holds one round trip, and all share 1 Gbit/s into the vendor. Traffic inside a site uses loopback.
Connections stay open between nights, which are seconds apart. `--close-connections` is closer to a real night.

**The vendor** has three zones, each with two witnesses and a replica of the shard and of the model log. Its nodes have a high CPU priority, because a real vendor does not share cores with its sites.
The link processes have it too: `nice` ranks a process only within its session, and jitter probably ended TCP's slow start early.

**Checks.** Sigma is about 9 clip norms, which hides a small site's whole sum. So each of the releaser's totals is compared with a float64 reference, to two grid steps for each contract.
Each released value is then compared with that reference, and the adapter's errors must have the stated sigma, within 0.6%, no mean, and no component along the reference.
At the default epsilon, that last check detects a gate that drops totals only at large sites. With `--epsilon 1e6` it does so at all. The history checker runs last.
The shard's copy of each adapter must equal the gate's. `--forms command` cannot check totals.

**Phases.** `phases.py` wraps eight coroutines in the releaser and the gate, so the product has no tracing code. Each instant belongs to one phase, and they add up to the site's time.
Noise that is drawn during reading counts as reading. `receipt` is all that follows the last chunk. A command's start, reading and upload are `setup` or `other`, and a killed leader's open phase is `other`.

**Faults** add 0.5% loss each way. When a site has sent half of its payload, its leader is killed or paused (10% of sites), or its connections are reset (another 10%).
When the fleet has sent half, a shard replica loses power until the night ends. Its packets are dropped, and its data is on a loop-mounted ext4 that is shut down without a flush,
which in a test kept exactly the synced bytes. A **zone** night instead silences all nodes of one zone at that point, with no other fault. Their unsynced writes survive.

## The roofline

| Term, for 340 sites | Measured rate | Cost |
| --- | --- | --- |
| Sampling | 4.0 million values/s, and 80,000 with OpenDP | 94 CPU s |
| SHA-256 of inputs, totals and payloads | 1.79 GB/s | 36 CPU s |
| Clipping, in `clip_rows.c` | 2.1 billion values/s | 6.5 CPU s |
| TLS, at both ends | 1.5 GB/s | 3.1 CPU s |
| Syncing six copies | 1.8 GB/s | 1.2 s |
| **Compute:** the greater of CPU time on 32 cores and syncing | | **4.3 s** |
| The worst link, with three round trips | | 3.0 s |
| **Network:** the greater of that and the vendor's link | | **3.2 s** |

The roofline is the sum, **7.5 s**, and for `releaser serve` the network alone. Sites can overlap the two stages, so the greater of them is reported too, as the stricter bound.
The table has the first sampler. The sampling rate is that of the product's own kernel in a loop, so a faster sampler also lowers the roofline. The clipping rate is that of float32.
TCP's slow start is left out: one payload on a plain connection took 3.1 to 3.3 s on the worst link, against 2.5 s for its bytes and one round trip.

## 340 sites on one quiet machine

The machine has 32 AMD EPYC cores and 128 GiB. The inputs are bfloat16 on tmpfs. Each figure is one night, in seconds, and every release was delivered.

| Commit | Case | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| `09b31098` | API | 20.0, 13.0 | 21.2, 14.3 | 21.4, 15.0 |
| | `releaser serve` | 12.4, 9.9 | 13.9, 11.7 | 13.9, 12.0 |
| | Faults | 14.5 | 18.3 | 18.7 |
| | A lost zone | 13.9 | 17.1 | 17.2 |
| `dda4de89` | API | 15.7, 12.4 | 16.8, 13.2 | 17.1, 13.6 |

The first run was stopped before its history check ended. The second had no violation, a roofline of 5.0 s, and at most 60 GiB in its processes.
A new virtual machine's first night is slow, probably because its host provides each page at the first access.

### The same links without egressgate

`benchmarks.adapter_night.comparison` times an upload from a common send time, on open connections. Flower runs in its fastest form, with resident clients and TLS. Its tensors are serialised beforehand,
and its server has a worker for each site, because by default only 32 would send at once.

| System | p50 of three rounds | p99 | Server's CPU s | Emulator's CPU s |
| --- | --- | --- | --- | --- |
| Plain TCP, one byte for each value | 3.0, 2.8, 2.5 | 6.2, 5.2, 5.0 | | 12 |
| Flower, float32 | 15.4, 11.1, 11.1 | 21.7, 22.1, 20.1 | 41 to 48 | 54 |
| Flower, int8 arrays | 3.0, 3.0, 2.9 | 5.6, 4.4, 4.7 | 9 to 11 | 12 |

**Any advantage over Flower comes from int8, not from the transport.** The links carry their rate: TCP's best second had 900 to 960 Mbit/s of payload, of a possible 956.

**Plain TCP misses the network's roofline of 3.2 s.** On four shared cores, the vendor's queue dropped 1.2% of the packets, and the p99 was 6.2 and 6.7 s. With a vendor link of 10 Gbit/s, it was 4.9 and 3.3 s.

## The first full-size night collapsed

With `--contracts 300`, it had a p99 of 107 s and 1,729 elections. A leader drew noise on one thread for each core, and those starved its own event loop. Its followers deposed it, and the next leader drew again.
Each row is one run with a profiler, and the last two have two nights.

| Variant | p99, s | Elections | Gates' CPU s |
| --- | --- | --- | --- |
| Unchanged | 52 | 777 | 996 |
| Each process sees four cores | 32 | 41 | 430 |
| The [faster sampler](native-sampler.md), which needs one thread, with paced uploads and the vendor's priority | 17.8, 15.1 | 0 | 199 |
| The same, and no releaser ever hedges a slow request | 14.8, 12.7 | 0 | 146 |

The last row overstates the cost of hedges, because the row before it ran first on a new machine. So does the second row's gain. A site sent 12 release requests with hedges, and 3 without.
A leader now sends heartbeats while its file's delivery advances.

**Wrong guesses.**

- 42 sites on four cores were expected to reproduce the collapse. They had at most 8 elections, because the thread count shrank with the cores.
- A saturated releaser postpones a hedge by at most 0.2 s. With 1 or 2 s, alternating nights of 42 sites had 6.3 to 7.5 release requests for each site, against 7.2 and 8.2, and no gain in time.
  Four timers in ten are punctual even then, so a stall is soon confirmed. The limit stays.

## Other inputs

Two sites with 100 and 50 contracts, on a loaded machine. The larger has the worst link. Each row is the median of three nights, before the uploads were paced.

| Input | Reading 100 contracts, s | Night, s | Roofline, s |
| --- | --- | --- | --- |
| Parts, float32 | 0.5 | 5.6 | 3.3 |
| The same with the command | 0.9, with its start | 6.0 | 3.3 |
| Parts, bfloat16 | 0.5 | 5.7 | 3.3 |
| 270,336 values | 0.2 | 2.7 | 1.4 |
| 4,190,208 values | 3.0 | 15.3 | 10.5 |

By itself, reading took 0.52 s from parts, 0.40 s from Parquet and 0.45 s from Arrow. In those two formats a gradient must be a flat list.

The [baseline](adapter-baseline.md) runs with today's `benchmarks/` and `--no-phases`, once `read_payload_copies` reads the payload from the gate's and the mirror's leaf.
With 20 sites, its slowest took 4.0 to 4.7 s, against 5.1 to 6.7 s for the first version with chunks, which needed two more round trips.

## Fitting the inputs on a disk

The 12,814 gradients have 55.4 GB. All nights use one copy, whose day is renamed. Each night adds about 3 GB of payloads and history.

| Option | Judgement |
| --- | --- |
| `--input-directory /dev/shm` | It equals a warm page cache, and the nodes still sync to the disk. With float32, 128 GiB were too little: a site's processes needed about 200 MiB |
| A disk with 75 GB free | The same, because the files stay in the page cache |
| **`--dtype bfloat16`**, on tmpfs | The choice for 128 GiB. It has 27.7 GB, and a lower roofline |
| Hard links between sites, or sparse files | Rejected: sites would share pages and CPU caches, and equal totals would hide a mix-up of sites |

## Separate machines

A site's inputs, link and checks depend only on its index and the seed, and `report.py` needs only the sites' results. So a machine can run a slice of the sites, as in `fleet_hosts`.
`benchmarks.adapter_night.hosts` has the steps, and `emulated_hosts/adapter-night` runs them on one machine. A site machine shapes its own links, and masquerades its sites.
It also limits them to their fair share of the vendor's link. A limit on each vendor machine was rejected, because a lost machine would take a third of the link with it; and so was one router, whose tunnel would be the limit.
The shares are fixed, so a machine cannot use what another leaves. With `--mtu 9000`, the initial window is two packets, so that slow start takes as long as with 1,500 bytes.

The machines share only a start time. Each triggers its faults by its own byte counters, and checks its own sites' history, which has 1.4 MB for each adapter. The roofline takes the compute of the busiest machine.

**The question for them.** On 32 cores, the first 7 s of a night are CPU-bound, `serve` takes over twice as long as plain TCP, and float32 inputs do not fit in memory.
How much of that remains when sites and the vendor share no cores, and is the shard's one core then the limit? Three vendor machines and twelve site machines, of eight cores each, leave under 2 s of CPU time for each core.

**The answer,** at `318c38ca`, with [these nights](where-the-time-goes.md#earlier-figures-of-the-manual): the shard's one core. The median site commits after 1 to 3 s, and then spends about 6 s on its chunks, whatever its link.
The three replicas use 27 to 32 CPU seconds, so one replica's share is about the night's length. The largest site reads for 5.6 s, which predates [hashing inside the clipping loop](wide-vectors.md).

| Target | Result |
| --- | --- |
| API within 2 times the roofline, maximum 15 s | 2.0 to 2.9 times, so missed; the maximum is met. The faster sampler lowered the roofline from 7.5 to 4.8 s, together with the further cores |
| `serve` within 1.5 times | 2.7 to 4.0 times. Plain TCP takes 1.7 to 2.6 times |
| Flower at least 2 times slower | 1.9 times, by the medians |
| Faults: p99 15 s, maximum 30 s | Missed in one night of two, by 0.4 s |
| A lost zone | Met |

The three fault nights without a power loss were an accident: that machine needed 47 s to move its data to a loop device, and missed the start time.
The next experiment is `--shards 4` on the same machines. It should remove the shard's limit without any code, and would then be the better default for `vendor init`.
