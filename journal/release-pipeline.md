# Noise as the totals arrive

**Problem.** At 41,943,040 values, the leader held 336 MB of totals and as much [noise drawn in advance](noise-in-advance.md), and peaked at 781 MiB.
The releaser hashed the totals, sent them, and the leader hashed them again, all before the first value was noised. Any other release then waited until a majority had the file.

**Decision.** The leader noises and encodes each block of 65,536 values when its last chunk arrives, and keeps only the payload.

1. The first release request has no totals. If the ledger would admit it, the leader opens an upload with those charges and a fresh seed for each query, and answers 404. That exchange already existed, so releasers of 0.6.0 need no change.
2. A block's noise is removed from the upload before it meets its totals. A repeated chunk is ignored, and a chunk's reply waits for its noise, which bounds the totals in memory.
3. The repeated request finds the payloads. If a charge or the window differs, they are discarded, and the client uploads again for other seeds.
4. The files are hashed, written and copied in a task beside the sequencer, outside the append lock. The request is then admitted again. Only a request for the same key waits for it.

## Measurements

`python -m benchmarks.wide_release --encoding int8 --shape 41943040x1 --releases 1`, alternately for both commits, on 32 cores with a load of about 35. The old code had no announcement, so its time includes the draw.

| | `290855e8` | `70e83b98` |
| --- | --- | --- |
| From the totals to the receipt, s | 2.9, 4.0, 3.9 | 1.5, 2.0 |
| The leader's peak, MiB | 794 to 802 | 148, 152 |
| The leader's CPU seconds | 2.7 to 3.3 | 1.4, 1.5 |
| The releaser's CPU seconds | 1.2 to 1.7 | 0.6, 0.9 |

The third new run has no time, because the benchmark's check of 7 sigma failed. It allowed nothing for the rounding of `int8`, which was up to 1.2 sigma there, and now does.
With 134,217,728 values, the leader peaked at 206 MiB. The changes were not timed one by one, nor on a quiet machine.

The target of 1.2 s is not met here. The same runs put the roofline at 0.7 to 0.8 s, of which 0.45 s is 336 MB of totals through TLS on one core at each end.
The upload, the copy to a follower and the delivery follow each other, and a follower still fetches 512 KiB in a request and hashes the file twice. The leader also reads its file back for one more hash.

## Independent check

An independent tester (a model) recorded each seed and block on real processes. Two releasers sent different totals of 41,943,040 values for one key, while the leader was killed or paused, or the owner paused or changed the budget.
No block of 32 seeds was used twice, each payload equalled one releaser's totals plus one seed's noise, and no gate's file or log had a seed or the sampled totals.
Seven abandoned uploads took the leader to 403 MiB, and the next release waited 40 s for their expiry.

One defect was found by reading: a request whose copy stalled kept its payload in memory, outside every limit but that of 256 requests. It now drops the payload with the write of the file.

## Options

| Rejected | Why | Chosen |
| --- | --- | --- |
| Write each block to the file at once | The file's name covers its digests, so the store would need unnamed files, and a refused release would have touched the disk | The payload is an eighth of the totals, and at most 160 MiB |
| Hash each block at once | Both digests of 42 MB take about 27 ms on two threads, which is 2% of the release | Hash the whole payload |
| Check the totals' SHA-256 | It needs the chunks in order, and about 0.2 s at each end. TLS protects each chunk, and the random `reading_id` keeps two readings apart | A releaser computes it only for a gate of 0.6.0 |
| Send totals as int32 where they fit | The release's time, which the vendor sees, would depend on their magnitude | [At least five bytes](#packed-totals-and-pushed-chunks) |
| Keep chunks that reach a new leader before the request | It is a second buffer, for a rare event | They are discarded. The window is an eighth of the totals, not a quarter, so a failover costs what it did |

## Packed totals and pushed chunks

A profile on a busy machine gave 0.92 s for the upload, 0.12 for the leader's file, 0.31 for the copy and 0.23 for the delivery. Three rounds followed.

1. **Packing.** A range of totals travels in the fewest bytes that hold it, but at least five. Four would save more, but the upload's time would then show magnitudes below the noise. A reply lists only 1,024 missing chunks.
2. **Pushing.** The leader sends finished chunks to the followers during the upload. They keep them in memory by digest, so the file needs no name yet, and write them while the leader does. The pull remains for what a push misses.
3. **Four requests in flight,** for totals of at least 128 MiB, because each reply waits for its noise.

Seconds from the totals to the receipt at 41,943,040 values, with the variants in turn in one cluster. A quiet machine gave three medians of five releases, and a busy one a median of three.

| Packing | Pushing | Requests | Quiet machine | Its upload | Its releaser's and leader's CPU | Busy machine | The same, 1 Gbit/s shared by the replicas |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No | No | 2 | 2.15-2.26 | 1.39-1.61 | 0.60, 2.46 | | |
| Yes | No | 2 | 1.97-2.08 | 1.24-1.38 | 0.44, 2.14 | 1.84 | 2.42 |
| No | Yes | 2 | 2.23-2.31 | 1.74-1.86 | 0.61, 2.50 | | |
| Yes | Yes | 2 | 2.03-2.16 | 1.55-1.70 | 0.46, 2.17 | 1.67 | 1.68 |
| Yes | No | 4 | 1.69-1.86 | 1.03-1.10 | 0.46, 2.50 | 1.68 | |
| **Yes** | **Yes** | **4** | 1.91-2.02 | 1.44-1.57 | 0.44, 2.55 | 1.56 | |

**The target of 1.2 s is missed.** The best single release on the busy machine took 1.27 s. The leader's event loop is the limit: it decrypts 210 MB and encrypts 84 MB, copies a body four times, and shares the GIL with the noise threads.
So on loopback a push only moves time into the upload. It stays for its 31% on a real link. The quiet machine's leader needed 0.7 s more CPU time than the busy one's; the portable sampler on the busy one reproduced 0.4 s of that.

| Tried or considered | Result |
| --- | --- |
| Ranges of 16, 8 and 4 chunks, to stay in the cache | The upload took 0.71, 0.85 and 1.24 s, against 0.65 |
| Batches of 131,072 proposals in the portable sampler, for fewer handovers of the GIL | No gain |
| No read-back of a file for its whole digest | At most 45 ms, so the check stays |

**Abandoned uploads.** Payloads in memory may now take 160 MiB, and a new upload evicts any that has been silent for 5 s. After seven abandoned ones in a row, the leader peaked at 202 MiB and a follower at 247. The longest wait was 3 s.

**Beside a wide release.** `benchmarks.wide_interference`, with 50 Mbit/s shared by the replicas, 0.3 to 8 s into the wide release, at a load of 42 on 32 cores: a small release was logged in 0.12 to 0.21 s, a command took 0.22 to 0.32, and a stop 0.07 to 0.15.

## Fewer new pages

In the LLM night, 17 sites share 8 cores, and 28% of the samples were first-touch page faults. Two changes followed.

1. **Summed totals stay packed.** The releaser keeps the part's verified blocks, and unpacks each range into one reused buffer. The upload's width is still at least five bytes.
   `compute_totals` must return int64 values, so it briefly holds both forms.
2. **A gate uses one arena of `malloc`, and keeps up to 64 MiB of freed memory.**

`benchmarks.wide_forms --forms api --repeats 3`, three times for each commit in turn, at a load of about 46 on 32 cores. The releaser's peak includes the benchmark's own memory.

| | Before (`4ff5bca9`) | Packed (`db4513e3`) | And the allocator (`d2ffb2bd`) |
| --- | --- | --- | --- |
| The releaser's peak, MiB | 461-486 | 263-288 | 264-285 |
| The leader's peak, MiB | 164-167 | 162-170 | 135-141 |
| The leader's page faults, first release | 12,300-12,500 | 10,800-14,700 | 2,700-3,000 |
| The same, later releases | 3,400-7,500 | 4,100-8,800 | 190-590 |
| The releaser's CPU seconds, median | 0.86 | 0.94 | 0.89 |
| The leader's | 1.52 | 1.47 | 1.46 |
| The two followers' | 0.50 | 0.50 | 0.45 |

**On this machine both changes save memory, and no measurable time,** because a new huge page is cheap here. The night's machines pay more for one, and were not part of this comparison.
By itself, one arena gave a peak of 123 to 126 MiB, and the thresholds 187 to 189 MiB, with about 5,000 faults in a first release. At 134,217,728 values, the peak fell from 288-341 to 220-295 MiB.

**The benchmark was wrong by about 0.3 s.** `wide_release` kept the previous release's list of 41,943,040 floats, and its releaser then took 0.77 to 0.79 CPU seconds, not 0.44 to 0.50.
Without the list, three medians from the totals to the receipt are 1.12, 1.15 and 1.28 s at a load of about 12, and 1.22, 1.15 and 1.19 s for `4ff5bca9`. So the release is at its target of 1.2 s, without margin, and was before.

What remains is flat. CPU milliseconds of one release, from `perf`:

| | Python | Kernel | AES-GCM and SHA-256 | `memmove` and `malloc` | Sampler, packing and encoding |
| --- | --- | --- | --- | --- | --- |
| The releaser | 170 | 320 | 277 | 96 | 57 |
| The leader's event loop | 239 | 211 | 168 | 146 | |
| The leader's threads | 96 | 240 | 137 | | 358 |
| One follower | 55 | 100 | 84 | 34 | |

| Tried or considered | Result |
| --- | --- |
| Read the part's blocks only during the upload | Not built. A damaged part must be found before the fixed upload time, and the agent can change the file afterwards, so each block would be read and hashed a third time. That is about 110 ms, to save 75 ms and 126 MB |
| One hash of the part | Not safe. The manifest's digest excludes an old part, and the signed digests a forged one |
| Decrypt into one buffer, or give OpenSSL 15 records at once | 112 to 132 and 125 to 140 ms for 210 MB, against 142 |
| The allocator's thresholds in the releaser | About 3,000 fewer faults, and no measurable time. They would also change the readers' memory |
