# The LLM night

[Round 4](#round-4) has the current figures.

**Problem.** The main job had never run at full size: 340 sites each release 41,943,040 values from a summed day, into an object store behind 10 Gbit/s.
One machine holds neither those totals (114 GB) nor 10 Gbit/s of emulated links, so the questions for separate machines were these. What does distributed MinIO carry, and does it keep what it confirms?
Where does a night's time go, and how far is each site from its limit? [The store's figures](distributed-minio.md) answer the first.

## Method

`benchmarks.adapter_night.hosts` runs it, with [the adapter night's](adapter-night.md) links, statistics, auditors and checks. Packets have 9,000 bytes.

| Machines | Cores of each | They run |
| --- | --- | --- |
| 20 | 8 | 17 sites each: three replicas, a releaser and an auditor |
| 3 | 8 | One shard, six witnesses and the model log |
| 12 | 4 | nginx and an ingest node with two workers, at one of the public URL's addresses |
| 16, and from the third round 24 | 4 | MinIO, in erasure sets of four drives with one of parity, and with synchronous directories |

The plan was six ingest and eight store machines of eight cores. These virtual machines' traffic runs through a tunnel, which carries about 3 Gbit/s for each machine whatever its cores, so more and smaller ones were used.
Each site machine limits its sites to their fair share of 10 Gbit/s. A limit on each ingest machine would let a dead one take its share of the link along.

Each site's real accumulator sums 100 / k bfloat16 gradients once. For each night, the benchmark signs that part for another window. Every total and every released value is checked in each night.
The shard's copy is compared with the gate's at a quarter of the sites, in turn, because a site reads it in requests of 512 KiB. The merge verifies every chunk.

**A site's limit** is three round trips, its transfer at max-min fair rates, and for the API its computing on all eight cores of its machine. That is 8.2 to 9.0 s at 100 Mbit/s or more, 12 s at 30, 36 s at 10 and 88 s at 4.
The computing is 0.47 CPU seconds at the primitives' rates: 0.07 to hash the packed part, 0.15 for noise, 0.08 to hash three copies and 0.18 for TLS. When 17 sites share the cores, it takes 1 s, which `p99_slowdown_on_shared_cores` allows.

## The first night lost objects

The median file took over a minute, and the comparison of the copies failed at every site machine: over 160 objects with receipts were gone from the store. Readers and the scrub reported each, and the gates sent them again.

A worker hedged a slow put under the same key, and cancelled the loser. MinIO undoes a cancelled overwrite by deleting the object, which the winner had committed. Its drives showed that: each lost object's directory had only `xl.meta.bkp`.
One process of MinIO had never shown it. [No key is written twice](bugs/store_key_written_twice.md) now. Wrong guesses: a refused part's deletion, and the purge of a dangling object. One store machine's host took 73% of its time in that night, and it was replaced.

## Round 1: hedges collapsed the store

The API form, with a hedge under a new key. Each cell has the seconds until half, 90% and all of the sites had finished that phase.

| Phase | Seconds | Share of the sites' time until 90% had finished | The site is |
| --- | --- | --- | --- |
| Reading | 3.2, 4.0, 6.1 | 3.2% | computing |
| Totals to the gate, and noise | 9.3, 12.5, 20.8 | 6.3% | sending and computing |
| Replication, cosigning and entries | 10.2, 13.5, 21.7 | 0.7% | waiting for its replicas and the vendor |
| Chunks | 34.6, 104.8, 113.5 | 34.6% | sending, or waiting for the store |
| Slowdown | 3.05, 3.92, 4.91; **p99 4.42** | | |

| Seconds after the start | Site machines' CPU | Ingest machines receive, Gbit/s | Their CPU | Store machines receive, Gbit/s | Their CPU; disk |
| --- | --- | --- | --- | --- | --- |
| 0 to 8 | 93% | 0 | 4% | 0 | 1%; 0% |
| 12 to 20 | 17% | **1.5** | 21% | **9.3** | 37%; 50% |
| 22 to 28 | 17% | 5.9 | 34% | 17.2 | 40%; 41% |

Erasure coding explains 2.25 bytes in the store's network for each that arrives, and there were six. About 1,400 puts were in flight, which makes MinIO's latency long and uneven.
Hedges then win often enough to earn their credit, so each put had up to three attempts, and many took 20 s.

## Round 2: at most eight puts of a worker

`releaser serve`, on the same machines. Gates also sent two large requests in place of four small ones once a request took 0.5 s, so the two changes were not timed apart.
The slowdown was 1.33 at the median and **2.02 at p99**, without the links of 4 Mbit/s, which the benchmark stopped timing after 60 s by mistake. Entries were stored after 0.7 s at the median.

From the second to the fifth second, the uplinks still fell to 2.5 Gbit/s, while the store received 14. An upload starts with ranges of 256 KiB, and their latency made every following range of 2.5 to 5 MiB seem overdue.
The hedge's delay now scales with the size of the put.

## Round 3: twelve puts, hedged by size

New machines, with 24 for the store. The releaser also kept its totals packed, which halved the reading; [later cuts](release-pipeline.md) in the site's CPU time are not in these figures. The changes were not timed apart.
**The capacity is 10 Gbit/s:** plain TCP carried that into the ingest machines in the same run. The store's disks sync far more, into their hosts' caches.

| Night | Median, s | Slowdown: median; p99; worst | Copies offered: the fleet's; the most of a site |
| --- | --- | --- | --- |
| `releaser serve`, two nights | 13.9, 13.0 | 1.10, 1.02; **1.71, 1.51**; 1.90, 1.78 | 1.12, 1.12; 1.37, 1.35 |
| The same with the faults | 18.5 | 1.30; **2.50**; 2.83 | 1.15; 1.47 |
| API | 20.1 | 1.63; **2.37**, or 2.11 on shared cores; 2.46 | 1.11; 1.35 |
| Plain TCP with BBR | 11.8 | 0.97; 1.57; 1.93 | |
| Multipart uploads straight to the store, without TLS; 136 sites | 10.6 | 0.97; 1.50; 1.54 | |
| Flower 1.42 with TLS, int8 and a quarter of the size, into one ingest machine | 16.5 | 3.03; 5.00; 5.08, against that size's limits | |

Copies include headers, and packets that a link dropped. The faults killed 34 leaders and reset 34 sites in mid-upload, silenced an ingest machine and a store machine, and ran another ingest machine for a quarter of the time.
A second night with faults missed its start, because the previous night's checks took 75 s. The history checker found no violation in the four nights.
The direct uploads repeat no request, so 24 failed, mostly with 503, and their twelve machines have no figures. Flower holds every upload in its one server's memory, and no larger size was tried.

| Half, 90% and all had finished, s | `serve`, the second night | Share until 90% | API | Share |
| --- | --- | --- | --- | --- |
| Reading | Before the send time | | 1.6, 2.1, 3.0 | 1.8% |
| Totals to the gate, noise and replication | Before the send time | | 7.6, 9.3, 10.8 | 6.2% |
| Cosigning | 0.27, 0.45, 0.64 | 0.3% | 7.9, 9.6, 11.2 | 0.2% |
| Entries | 0.80, 1.29, 1.51 | 0.6% | 8.2, 9.9, 11.7 | 0.3% |
| Chunks | 13.0, 87.6, 93.4 | 29.5% | 20.1, 94.6, 100.2 | 26.8% |
| Finished, and idle | | 69.6% | | 64.5% |

| That `serve` night, seconds | Sites send, Gbit/s | CPU busy: sites; shard; ingest; store | The store receives, Gbit/s | Its disks are busy |
| --- | --- | --- | --- | --- |
| 0 to 2 | 6.0 | 27%; 26%; 46%; 22% | 7.1 | 21% |
| 2 to 6 | 10.0 | 28%; 15%; 59%; 39% | 20.4 | 29% |
| 6 to 10 | 6.9 | 19%; 9%; 45%; 29% | 16.3 | 18% |

The vendor's link is now full, and the store receives 2.15 bytes for each that arrives, so hedges are rare. The last sites are the links of 4 Mbit/s, within 5% of their limit.

### What stands in the way

- **`serve`, against 1.5.** Plain TCP has the same p99. The most slowed sites have 150 or 250 ms, and lose the shared link to nearer ones. One site machine's host took over half of its time.
- **Faults, against 2.** The store received four bytes for each that arrived: besides the silent machine, a host took 70% of another's time, and each put of those sets waits 0.5 s or more for its hedge. The uplinks stayed near 7.5 Gbit/s.
  A worker cannot avoid a slow set, because MinIO hashes the key. Without the dropped packets, a site's copies were not measured.
- **The API, against 1.5.** The site machines are 97% busy for 7 s, and send nothing. A site uses 4.8 CPU seconds (releaser 1.4, leader 2.3, followers 1.1), ten times its primitives, and 17 share eight cores.
  In the first round's profile, clearing new pages was 27% of all samples, Python 15%, OpenSSL 13% and the sampler 4%.

## 3,400 scripted sites

`vendor_load night --rank 8` ran 170 sites on each site machine, over unshaped links, against four shards and four witness groups on the same three machines, with the same ingest machines and store.
Every receipt was verified. The last site ended after **9.5 and 8.1 s,** against 3.1 s at 10 Gbit/s, so the target of twice that is missed. Four processes of each shard machine, by their size the state processes, used 66 to 88% of a core each, and a machine had 15% idle time.
More shards on more machines were not tried.

## The weekly job

One night's merge on a shard's machine took 37 and 48 s, for 16 GB at 3.5 and 2.7 Gbit/s, which is about what such a machine receives. It reads the night 1.13 times, so it takes less than two readings. Its cores were half idle.
These nights are mostly noise, so the merge adds no step, and the benchmark starts from random weights.

The merge also took each ingest worker to 900 MiB. A timer's closure named itself, and that cycle kept every reply of the store until a garbage collection. With the fix, 480 MiB of reads leave 20 MiB.

**All sites ran `model pull` for 84 MB at once, with a p99 slowdown of 3.2.** The links of 100 Mbit/s or more took 28 to 56 s against 17, and those of 4 Mbit/s 187 to 216 s against 176.
So about 25 s do not depend on the link, and they were not traced. One site's pull failed with `no chunk was transferred within 10 s`, which lost the figures of its machine's 17 sites.
From the 30th second, a second vendor started on the same machines and enrolled 3,400 sites, which may explain that failure, but not the first 28 s.

## Round 4

**The questions,** each for the fewest machines that could answer it:

1. Do eight ingest nodes of one core carry 3.2 times as much as two? [They do](ingest-nodes.md#on-separate-machines), on 23 machines.
2. Which delay of a hedge, and how many puts of a worker, suit a distributed store with a silent machine? [The present ones](distributed-minio.md#when-a-worker-hedges), on 36.
3. With the later changes to sites, uploads and pulls, which targets hold in three runs, and what stands in the way of the others? That needs all 59.

**What changed in the method.** A barrier starts each step once all machines are ready, so no night was lost, and one takes 160 s with its checks. The shard's copy is compared at a sixteenth of the sites, and the history checker saw 80 sites in all eight nights, and no violation.
All gradients share a direction, and epsilon is 10^6, so the merge must add a step. At epsilon 8, one night of 100 / k contracts has no detectable signal. A site's copies are now also counted behind its link, without dropped packets.

The rows are in the order in which they ran, on the same machines, which lack AVX-512. The first six ran at `bd852deb`, and the others at `db4244b0`, after a restart of all nodes. The last column counts the first 16 s.

| Step | Median, s | Slowdown: median; p99; worst | Copies that arrived: median; most | Machines that lost over 20% to their hosts |
| --- | --- | --- | --- | --- |
| `releaser serve` | 11.3 | 1.05; **1.41**; 1.48 | 1.01; 1.06 | 3, up to 36% |
| Every site pulls 84 MB | 26.1 | 1.08; **1.76**; 1.87 | | 2, up to 38% |
| `releaser serve` | 12.8 | 1.08; **1.51**; 1.53 | 1.01; 1.16 | 6, up to 47% |
| The same with the faults | 14.5 | 1.14; **1.92**; 2.04 | 1.02; **1.33** | 3, up to 49% |
| Plain TCP with BBR, which carried 10.2 Gbit/s | 11.7 | 0.97; 1.48; 1.72 | | |
| API | 21.3 | 1.81; **2.61**, or 2.14 on shared cores; 2.72 | 1.01; 1.16 | 1, at 26% |
| `releaser serve` | 12.2 | 1.04; **1.42**; 1.56 | 1.01; 1.07 | 3, up to 51% |
| With the faults | 13.4 | 1.06; **1.66**; 1.78 | 1.02; **1.34** | 2, up to 32% |
| Pull | 24.7 | 1.08; **1.47**; 1.53 | | |
| With the faults | 13.4 | 1.06; **1.55**; 1.96 | 1.01; **1.28** | 4, up to 34% |
| With the faults, and a window of a sixth of the file | 14.1 | 1.17; 1.73; 1.91 | 1.01; 1.23 | 4, up to 40% |
| Pull | 24.0 | 1.05; **1.42**; 1.53 | | 4, up to 43% |

From the 46th second of the last two pulls, when only the links of 4 and 10 Mbit/s were still busy, other measurements loaded the vendor. Those links' slowdown was at most 1.12.

### Where the time goes

The limits are those of the method: 8.9 s at the median, and 88.8 s on the slowest link. The columns are the third `serve` night, the second with faults, and the API's.

| Half, 90% and all had finished, s | `serve` | Share until 90% | With faults | Share | API | Share | The site is |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up, first reading and the roster's proof | Before the send time | | Before it | | 0.65, 0.90, 0.96 | 0.6% | computing |
| Totals to the gate, noise and replication | 0.02, 0.04, 0.10 | 0.0% | 0.02, 0.02, 0.06 | 0.0% | 7.2, 8.9, 10.4 | 6.9% | computing, and on disk |
| Cosigning and entries | 0.69, 1.35, 1.85 | 0.9% | 0.66, 1.26, 2.10 | 0.8% | 7.8, 9.6, 11.3 | 0.6% | waiting for the vendor |
| Chunks | 12.2, 87.0, 91.1 | 29.8% | 13.4, 88.7, 98.3 | 29.9% | 21.3, 95.9, 101.3 | 28.5% | sending |
| Finished | | 69.3% | | 69.2% | | 63.2% | idle |

| That `serve` night, seconds | Sites send, Gbit/s | CPU busy: sites; shard; ingest; store | Ingest machines send, Gbit/s | The store receives, Gbit/s |
| --- | --- | --- | --- | --- |
| 0 to 2 | 3.4 | 27%; 32%; 48%; 24% | 2.1 | 4.4 |
| 2 to 8 | 9.5 | 31%; 15%; 64%; 41% | 9.3 | 21.0 |
| 8 to 10 | 6.3 | 21%; 12%; 49%; 34% | 7.5 | 16.9 |
| 10 to 14 | 2.6 | 12%; 7%; 25%; 16% | 2.9 | 6.8 |

The site machines' disks were busy for 1 to 12% of the time. The vendor's link is full from 1.5 s until 7.5 s, and afterwards the sites' own links are. The long tail is 4 s.
**The last sites** have 4 Mbit/s, and end within 3% of their limit, or 11% with faults. **The most slowed** have 150 or 250 ms. At 30 Mbit/s such a site takes 17 to 18 s against 12.5, and plain TCP takes up to 17.3.

### What stands in the way

- **`serve`: met twice, and missed once by 0.01,** with plain TCP at 1.48. In that night, hosts took 22 to 47% of three store machines, the workers sent each byte 1.3 times, and the uplinks stayed near 9 Gbit/s.
- **Faults: the slowdown of 2 is met, but 1.25 copies are not.** In the three nights, 6, 3 and 2 sites exceeded that. Ten of those eleven had been reset, and one had lost its leader.
  A reset loses the window, which is up to a quarter of the file, and the silent ingest machine loses up to 0.2 copies more.
  [A smaller window](#a-window-of-a-sixth) met the target in its one night.
- **The pull: met twice** after [distant sites kept their connections](fleet-pull.md#the-window-on-a-full-link). Before, those of 30 Mbit/s and 250 ms had a median slowdown of 1.60, and afterwards of 1.2 to 1.3.
- **The API: missed, and no better than in round 3.** The site machines are 99% busy for 7 s, and send nothing. A site uses 5.0 CPU seconds (releaser 1.0, leader 2.8, followers 1.2), and 17 share eight cores.
  Of those, 1.5 fall into the upload, as under `serve`. The primitives take 0.8 on these processors. Even with the shared cores in the limit, the p99 is 2.14. It ran once.
- **The merge: met.** One night took 50 and 71 s, for 16.5 and 16.1 GB. The merging machine received 3.3 Gbit/s, so two readings would take 69 s, and the target is 138. In the second, its host took a fifth of its time.
  Both steps had the norm 3.61, and a cosine of 0.375 with the gradients' common direction, where noise alone gives 0.0002. No third merge ran.
- **Not explained:** the 24 ingest workers' memory grew from 2.7 GiB to 7.4 in four nights, two merges and a pull, and after their restart to 5.2 in four nights and a pull.

### A window of a sixth

Both uses of `MAX_WINDOW_FRACTION` in a delivery were replaced by 1 / 6. No site then exceeded 1.23 copies, and the p99 slowdown of 1.73 was within the range of the other nights.
`benchmarks.shard_upload` timed its cost alternately, on two quiet machines of four cores for each cell. Cells have the seconds for 40 MiB, without each gate's first upload.

| Link | Plain TCP | A quarter | A sixth | A quarter, behind nginx | A sixth |
| --- | --- | --- | --- | --- | --- |
| 100 Mbit/s, 250 ms | 6.0-6.1 | 5.5-5.6 | 5.8 | 5.8-5.9 | 5.9-6.1 |
| 1,000 Mbit/s, 250 ms | 5.3-5.9 | 4.5-4.9 | 5.1-5.6 | 4.0-4.3 | 4.8-5.0 |
| 1,000 Mbit/s, 20 ms | 0.55-1.2 | 0.7-0.9 | 0.8-0.9 | 0.8-1.2 | 0.9-1.0 |

The last row leaves out a machine on which plain TCP took 1.2 to 2.2 s. **The quarter stays.** A sixth would cost a distant site 4 to 18% of every upload, and a file of 16 MiB more than twelve requests, to save 4 MB after a reset.

### 3,400 scripted sites

17 machines ran 200 sites each, over unshaped links. Each cell has the seconds until the last receipt of three consecutive nights, against a target of 6.2.

| Shards and witness groups | Machines for those | Seconds |
| --- | --- | --- |
| 4 of each | 3 | 11.4, 7.5, 5.6 |
| 8 of each | 6 | 12.0, 6.7, 4.3 |

**Only each third night meets it.** With four shards, their machines are 91% busy for the first 4 s. With eight, three of theirs were sampled, and are busy for only 2 s: all bytes have arrived after 4 s, and wait for the store.
It [cannot take 1,700 such objects a second](distributed-minio.md#when-a-worker-hedges), and the workers then sent each byte 1.8 times in the first night, and 1.5 times in the second.
A first night also opens the connections and creates each site's directories in the store, but why each night is faster than the previous one was not traced.
