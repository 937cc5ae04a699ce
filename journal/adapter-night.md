# The adapter night: method, first runs and gaps

**Problem.** Nothing took a fleet's adapters from files to receipts over realistic links, so the bottleneck was unknown.
`python -m benchmarks.adapter_night` does. **It has run with at most 20 sites, on a loaded machine.** Nothing was optimised yet.

## Method

**Workload.** Each site has three replicas, a releaser, and an auditor that polls each second. The plan has 39 of the fleet night's queries, and an int8 adapter with half of the default budget.
That is a rank-8 LoRA on the attention projections of Qwen2.5-0.5B: 192 tensors and 1,081,344 values. `--rank 2` gives 270,336, and `--rank 31` 4,190,208.
The k-th site has 2,000 / k contracts. Each has one float32 gradient, in parts of 100, and a log-normal number of other rows.

**Links.** Each site has a network namespace, with CUBIC and packets of 1,500 bytes. The seed draws its rate from 4, 10, 30, 100, 300 and 1,000 Mbit/s, and its round trip from 20, 40, 80, 150 and 250 ms.
Ten sites, or a quarter of a small fleet, are then given 4 Mbit/s and 250 ms. With seed 1, 19 of 340 have that link, but the largest of them has only 61 contracts, so run other seeds too.
A link's queue holds one round trip, and all share 1 Gbit/s into the vendor. Traffic inside a site uses loopback.
Connections stay open between nights, which are seconds apart. `--close-connections` is closer to a real night.

**Checks.** Sigma is about 9 clip norms, which hides a small site's whole sum. So each of the releaser's totals is compared with a float64 reference, to two grid steps for each contract.
Each released value is then compared with that reference, and the adapter's errors must have the stated sigma, within 0.6%, no mean, and no component along the reference.
At the default epsilon, that last check detects a gate that drops totals only at large sites. With `--epsilon 1e6` it does so at all. The history checker runs last.
The adapter is read from the gate, not from the shard. `--forms command` cannot check totals.

**Phases.** `phases.py` wraps eight coroutines in the releaser and the gate, so the product has no tracing code. Each instant belongs to one phase, and they add up to the site's time.
Noise that is drawn during reading counts as reading. `receipt` is all that follows the last chunk. A command's start, reading and upload are `setup` or `other`, and a killed leader's open phase is `other`.

**Faults** add 0.5% loss each way. When a site has sent half of its payload, its leader is killed or paused (10% of sites), or its connections are reset (another 10%).
When the fleet has sent half, a shard replica gets SIGKILL. That keeps its page cache, so it is no power loss.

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
The sampling rate is that of the product's own kernel in a loop, so a faster sampler also lowers the roofline. The clipping rate is that of float32.
TCP's slow start is left out: one payload on a plain connection took 3.1 to 3.3 s on the worst link, against 2.5 s for its bytes and one round trip.

## Small runs, on a loaded machine

`--sites 20 --contracts 130` has 2.0 GB of inputs, and a roofline of 3.26 s, or 3.03 s for `serve`. The load average was 30 to 56 on 32 cores. With 20 sites, the p99 is the maximum.
Every night delivered everything, with no violation, and with sigma within 0.3%.

| Case | p50 of each night, s | Maximum of each night, s |
| --- | --- | --- |
| API | 2.8, 2.9, 2.4 | 6.7, 5.6, 5.1 |
| API at the [baseline](adapter-baseline.md) | 2.3, 2.0, 1.9 | **4.7, 4.6, 4.0** |
| API, directly after that run | 3.1, 2.6, 2.5 | 6.6, 5.6, 5.3 |
| API with closed connections, epsilon 1e6 and inputs on tmpfs | 3.2, 3.2, 3.1 | 8.4, 7.5, 7.8 |
| `releaser serve` | 1.9, 3.2, 1.9 | 5.7, 5.4, 5.1 |
| Faults | 3.3, 3.7 | 10.6, 9.4 |

| Seconds, in the second API night | Reading | Roster proof | Totals | Noise | Replication | Cosigning | Entries | Chunks | Receipt | Rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median site: 1 Gbit/s, 150 ms | 0.42 | 0.00 | 0.12 | 0.06 | 0.09 | 0.21 | 0.20 | **1.41** | 0.24 | 0.17 |
| Slowest site: 4 Mbit/s, 250 ms | 0.57 | 0.00 | 0.10 | 0.04 | 0.08 | 0.34 | 0.34 | **3.69** | 0.32 | 0.07 |

To run the baseline, apply the commit that added this benchmark to it, make `read_payload_file` return `reader.read_gate_leaves(0, index + 1)[index][1]`, and pass `--no-phases`.

**Load distorts the links.** At 1 Gbit/s and 250 ms, a plain payload took 1.8 to 4.0 s, probably because jitter ended slow start. `nice` ranks a process only within its session,
so the link processes now have their own, with a high priority. It then took 1.8 to 2.9 s. The first API row, `serve` and the faults predate that change. One connection reached only 470 Mbit/s at 20 ms.

## Gaps, the largest first

Figures for 340 sites are linear extrapolations of CPU time. Shared hyperthreads inflate them.

1. **The shard's CPU time.** A replica spends about 35 ms on a site, twice the baseline's. That is 12 s for 340 sites, if it uses one core, against 3.2 s for the link.
2. **The fleet's CPU time** would be about 370 s, or 11.6 s on 32 cores, against the roofline's 139 s.

   | Role | Measured | For 340 sites, CPU s | Roofline, CPU s |
   | --- | --- | --- | --- |
   | Gate leader | 0.58 s a site, or 0.16 s with the noise drawn earlier | 197 | 98 |
   | Reading | 5 ms a contract, at one site with 1,000 | 64 | 38 |
   | The rest of the releaser | 0.12 s a site | 41 | 3 |
   | Three shard replicas | 0.11 s a site | 37 | 1 |
   | Two followers | 0.07 s a site | 24 | 1 |

3. **Chunks under faults** take 5.4 to 9.2 s at the slowest sites.
4. **Chunks on new connections** take 4.3 to 6.0 s on the worst link, and 3.4 to 4.6 s on open ones, against 3.2 s for plain TCP. A fast link at 150 ms needs 8 to 12 round trips.
5. **Round trips.** The entries and the receipt each take one more than at the baseline, which sent the payload with its entry. With gap 4, that probably explains why the baseline is about 1 s faster here.
6. **The roster proof** is renewed after a read of over 2 s, which costs one round trip. In a CPU-bound fleet, most sites would pay it.

## Fitting the inputs on a disk

The 12,814 gradients have 55.4 GB. All nights use one copy, whose day is renamed. Each night adds about 3 GB of payloads and history.

| Option | Judgement |
| --- | --- |
| **`--input-directory /dev/shm`** | The choice for a machine with 128 GB. All bytes are distinct, hashed and clipped, and the nodes still sync to the disk. It equals a warm page cache, and results must say so |
| A disk with 75 GB free | The same, because the files stay in the page cache |
| `--dtype float16` | 27.7 GB. It is a real workload, but another one, with a lower roofline |
| Hard links between sites, or sparse files | Rejected: sites would share pages and CPU caches, and equal totals would hide a mix-up of sites |

## Separate machines

A site's inputs, link and checks depend only on its index and the seed, and `report.py` needs only the sites' results. So a machine can run a slice of the sites, as in `fleet_hosts`.
The steps that provision, route and collect such slices are not written.
