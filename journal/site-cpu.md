# A site's CPU time for an LLM's adapter

**Problem.** In [the LLM night](llm-night.md) by the Python API, a site used 4.8 CPU seconds, and 17 sites shared eight cores. Nothing left for 7 s, and the p99 slowdown was 2.37.

## The limit

On a quiet machine, SHA-256 takes 0.64 ms for each MB, and TLS about 1 ms at each end, with the kernel's share.

| Work that the design needs, at 41,943,040 values | CPU seconds |
| --- | --- |
| Two hashes of a summed part of 126 MB | 0.16 |
| Both ends of TLS for those totals and two copies of 42 MB, and one end for the delivery | 0.46 |
| Noise from the fastest kernel | 0.15 |
| The chunks' and the whole digest on three replicas | 0.16 |
| **The limit, without the disks** | **0.93** |

## Where the time went

CPU milliseconds of one release from `perf`, on a busy machine with AVX-512 that took as long as the night's.

| | New pages | Other kernel time | Python | AES-GCM | SHA-256 | `memmove` and `malloc` | Sampler, packing and encoding |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The releaser | 360 | 320 | 250 | 150 | 280 | 130 | 80 |
| The leader | 210 | 510 | 450 | 250 | 180 | 230 | 510 |
| Both followers | 10 | 290 | 160 | 100 | 140 | 90 | |

## Changes

1. **A manual release streams its summed part.** It checks the manifest's digest first, and then reads and verifies each block as it uploads it. A forged or changed block ends the upload with `InputError`, and nothing is charged.
   [That had been rejected](release-pipeline.md#fewer-new-pages), because `releaser serve` must find damage before its fixed upload time. It still holds the blocks, as does any release from an object store.
2. **Streamed totals kept their stored size,** usually three bytes for each value and not five. This was [removed again](#the-stored-size-shows-one-unit), and the tables below still include it.
3. **A push waits until it is half full.** It had left with the first chunk, in 178 requests to each follower. Full requests were tried first, and left a last chunk for the followers to pull.
4. **A TLS client encrypts 128 KiB in one call,** not one record. OpenSSL's buffer keeps that size, so servers, which have thousands of connections, do not.
5. **An AVX2 kernel decides eight proposals at once.** The quiet machine's leader took 0.6 s more than the busy one's. So does the busy one's without AVX-512, because the compiler's own AVX2 code is slow.
   In a loop, the noise takes 0.49-0.59 s and took 0.91-0.95, against 0.29-0.33 with AVX-512. The samples are the same, and 0.2 s of the rest is OpenSSL's keystream.

`benchmarks.wide_forms --forms api` on eight quiet cores. Each row has the medians of nine releases in three alternating runs.

| | Seconds | The releaser's CPU seconds | The leader's | Both followers' |
| --- | --- | --- | --- | --- |
| Before (`09fd7b21`) | 1.92 | 0.74 | 2.33 | 0.47 |
| Changes 1 to 4 (`6651c601`) | 1.73 | 0.54 | 2.01 | 0.39 |
| The same without 1 and 2 | 1.69 | 0.73 | 2.17 | 0.38 |
| The same without 2 | 1.70 | 0.69 | 2.07 | 0.38 |
| The same without 3 | 1.74 | 0.55 | 2.08 | 0.46 |
| The same without 4 | 1.78 | 0.57 | 2.12 | 0.40 |

Equal runs differ by 15% in the leader's time, so only the releaser's and the followers' columns are beyond the noise. Change 1 alone gains little there, because a new page is cheap on that machine.
On the busy machine, clearing pages fell from 360 ms to 30 in the releaser. In a loop, change 4 takes 0.07 s for 126 MB, against 0.085.
Change 5 was timed on the busy machine, with AVX-512 disabled in the sampler, in three alternating runs of two releases. The leader took 2.10-2.51 CPU seconds without it, and 1.77-1.97 with it.

## The stored size shows one unit

**Wrong guess:** that a manual release's time shows the stored size anyway, through its reading. The reading precedes the first request that the vendor sees. The upload lies between two, the roster proof and the cosignatures.

An independent tester (a model) released 12 million values over 500 Mbit/s to the gate. One further unit, with one large value in each block, made the totals 48 MB instead of 36.
The time from the proof to the last range rose from 1.25-1.30 s to 1.43-1.91 s, in three runs of each. Every upload therefore has five bytes for each value again, which cost the releaser 0.15 CPU seconds on loopback, in the table above. Both inputs now send 60 MB, in 1.54 to 1.76 s.
`releaser serve` never streamed, and was not affected.

The streaming itself remains. Its thread reads and hashes the stored bytes during the upload, at about 1 ms for each MB, which the vendor can see only where that thread is slower than the link and the leader. That was not measured.

## What stands in the way

With AVX-512, a site now takes 2.4 to 2.7 CPU seconds on the busy machine (releaser 0.7, leader 1.4 to 1.5, followers 0.5), or under three times the limit at the quiet machine's rates. The profile is flat:
no symbol but the sampler and SHA-256 has 8%. About a third of it is TLS and its copies, in OpenSSL's records of 16 KiB, each of which releases the GIL.

**The API's night cannot reach 1.5 by this route alone.** Each CPU second of a site adds 2.1 s on a machine that 17 sites share, or 0.23 to a slowdown. Even the limit of 0.93 s would add 0.2 to that of `releaser serve`, whose p99 is 1.4 or more.

**From the totals to the receipt** took 1.55 to 1.83 s on eight quiet cores before change 5, against a roofline of 0.57 to 0.75. The leader's event loop limits it. A trace of a release of 1.34 s has 0.85 s for the upload,
0.23 to hash, write, sync and check the file, 0.03 for the cosignatures and the entries, and 0.23 for the delivery. The order of a release keeps the last from overlapping the others.

**The target of 1.2 s is still missed.** On eight quiet cores without AVX-512, three alternating runs took 1.83, 1.52 and 1.68 s at `29aeb5c6`, and 2.08, 1.49 and 1.85 s at `12d6e944`, before all five changes. Those ranges overlap.
The leader took 1.69 to 2.06 CPU seconds against 2.01 to 2.72, and peaked at 144 MiB. All 32 cores took 1.47 to 1.79 s. On those processors, a site takes 3.0 to 4.2 CPU seconds by the API, which is 3.2 to 4.5 times the limit.

| Not built | Estimated gain | Why not |
| --- | --- | --- |
| The signed index states digests of the part's prefixes, so that one running hash serves the manifest too | 0.13 s | An old part would be found only after its upload, and a flush would hash on one thread |
| Unpack, add and encode in one native call | 0.04 s | Under 2% |
| Check the whole digest during the sync, or not on the leader | 0.05 s of 1.4 | It changes the durable path for 3% |
| Decrypt straight into the request's body | 0.06 s | The HTTP parser copies it anyway |
| Own TLS records, with a newer OpenSSL's VAES code | 0.2 s | We would maintain cryptographic protocol code |
