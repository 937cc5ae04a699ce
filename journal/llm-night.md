# The LLM night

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
