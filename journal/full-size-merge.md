# A merge of 340 sites with 41,943,040 values

**Problem.** The target is twice a roofline that reads, hashes and sums 14.3 GB twice on eight cores: 8.0 s. This size had never run.
It took 28.5 s, and its verification 17.3 s. With 40 sites the merge still took 18 s, of which 12 were the publication of 419 MB.

## Rounds

Rounds 1 to 4 timed `model init` of that size, once each on a machine with a load of 6 to 22. The figure is the time from the end of the upload to the leader, which takes 1.3 to 2.3 s, to the witnessed version.

| Round | Profile | Change | Gain by itself |
| --- | --- | --- | --- |
| 1 | The leader's event loop was busy for 10 s: 3 ms for each request of 512 KiB, with a thread handover for each | Ranges of 4 MiB to the followers and the shard, hashed in threads | 11.8 to 5.5 s |
| 2 | All files ended together, and the shard copied them while the leader was idle | Three files at a time, not six | 5.5 to 4.7 s |
| 3 | The shard's files grew by 128 MiB/s, which is a site's share of it | The model log has its own share | 4.7 to 3.7 s |
| 4 | The leader's loop needs 3.5 s of the whole 5.6 | It copies a large file while the next ones arrive | None; see below |
| 5 | A reader spent a third of its time in the kernel, with no request in flight | It computes in a thread, with a second buffer, and reads 8 ranges at once, not 4 | Verification: 17.3 to 13.4 s, together with the state's update in place |
| 6 | Eight readers each chose one of three replicas at random, and never an ingest node | Their 64 streams take the nodes in turn | Verification: 13.0 to 10.7 s, together with round 7 |
| 7 | The parent's model took 0.7 s before the pass, and the upload had short ranges | The pass starts after that model's header, and the upload has ranges of 4 MiB | The upload alone: 1.7 to 1.3-1.6 s |

`weekly_merge --values 41943040 --tensors 448 --nights 1 --dtype bfloat16` ran alternately on a quiet machine of 32 cores, with the nodes' files on tmpfs. The shard had its default there, two workers for each replica.

| Code | Merge, s | Verify, s | Peak of all the command's processes, MiB |
| --- | --- | --- | --- |
| Before | 25.4, 34.0, 28.5 | 16.4, 23.5, 17.3 | 2,540 |
| Rounds 1 to 3, and 5 | 19.5, 19.2, 23.2 | 11.6, 13.4, 13.8 | 2,834 |
| The same, in a second comparison | 21.3, 18.8, 18.5 | 13.4, 12.4, 13.0 | 2,832 |
| All rounds | 18.4, 16.8, 18.2 | 10.8, 10.7, 10.7 | 2,852 |

The host withheld CPU time during the second run of the first row. Verification meets the target, at 1.4 times the roofline, and the merge misses it, at 2.3.
A merge exceeded its verification by 5.5 to 7.9 s without round 4, and by 6.1 to 7.6 s with it. So that round, commit `229676f1`, was removed after these runs.

Two later rounds used fewer sites, because the publication does not depend on their number.

| Round | Profile | Change | Gain by itself |
| --- | --- | --- | --- |
| 8 | One shard replica's state process needs 3.5 CPU seconds for a version's files | They go to different replicas, together with round 4 | With 8 sites on a quiet machine, 7.6, 7.8 and 8.2 s against 8.0, 8.3 and 8.8. That is 2.5% of the full merge, so the commit "Remove the early and spread copies of a version's files" reverts both |
| 9 | A shard's worker and the reader both hash each chunk | Only the reader hashes a long range. It asks for a damaged one again in short ranges, which the shard checks and repairs | The nodes need 5.6 to 5.9 CPU seconds for a verification of 1 GB, not 6.5 to 6.7, on a busy machine |

Round 9 has not run with 340 sites on a quiet machine. It should save the six workers 13 CPU seconds there, which is up to 2 s of the merge.
In round 8, the leader still needed 6.5 to 7.4 CPU seconds: it serves the parent, receives the version, and reads, hashes and encrypts it three times.

`model recover` refilled about 210 MB in 7 and 11 s on a busy machine, one file at a time. Its timeout restarts while files are copied: the slower run had `--timeout 5`.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| The operator sends each file to all six replicas | Not built. An upload takes 1.5 s, but six need six processes, and an operator on 100 Mbit/s would send 2.5 GB for 419 MB |
| AVX-512 in the kernel, again | 0.63 to 0.65 ns a value, and 100 to 130 ns for a column's median |
| Larger `malloc` thresholds in the nodes | 4.7 to 4.6 s, within the noise |
| One path for narrow and wide payloads, without the spool | Narrow ones arrive inside their entries, and algorithms 1 to 5 sum each norm across all columns in index order. Streaming them would change the arithmetic of every merge that 0.6.0 can verify |

I had expected the leader's hashing to be the limit. The limits were the cost of each request, and then a throttle that no profile shows: the files' modification times did.

## Every state is kept

An audit never reads a state. `model revert N` and `model verify N+1` both read that of version N.
A state can be recomputed only from its parent's and from all of its releases, and any site may erase those at any later time, as retention does. So a state that is recomputable when it is deleted may be lost a day later.
Deleting it only on the model log would leave one group's copies, and a lost shard is refilled from that log.
A year of weekly versions under Adam is 57 GB for each replica, which equals the payloads of four nights.

## Memory

The parent's state is now overwritten if the new one has the same tensors, so a routine merge or publication holds one state and not two. A dry run over Adam's state fell from 2,154 to 1,248 MiB.
A publication that adds a definition still holds both: 2,767 MiB for a change of `clip_norm` under Adam. The float64 weights were carried over bit for bit.

## Two wrong answers

| Bug | Fix |
| --- | --- |
| A weight beyond the model's type was saturated | The definition's sites are deferred, as for a full model. An error would let one site's own plan stop every merge |
| An excluded release could choose the default type, and a first merge without updates fixed it at float64 | The first merge that adds weights chooses it, from the releases that it uses |

## What stands in the way

- A shard's worker needed 3.2 ns of CPU for a byte before round 9, which saves 0.9. Six workers therefore still need over 5 s.
- The leader's one event loop receives a version once and sends it three times, which takes about 7 s of a merge. Adam's state triples the bytes.
- The interpreter, the sites' entries and the readers' start precede the first payload.
- These runs needed one pass. An outlier adds one, and so does a clipped site.

## Other sizes

One run each, on a machine with a load of 50 to 80.

| Case | Merge, s | Verify, s | Peak, MiB |
| --- | --- | --- | --- |
| 340 sites of 3M values in 2,000 tensors; the roofline is 0.44 s | 4.0 | 2.6 | 1,249 |
| 6 sites of 134M values in 2,000 tensors, bfloat16 | 25.4 | 6.2 | 2,929 |
| 40 sites of 41.9M values, from one MinIO process, without ingest nodes | 10.4 | 5.6 | 1,888 |

Fixed costs dominate the first, and the publication of 1.3 GB the second. The Python API runs the same code, and verified 4 sites of 41.9M values under Adam in 6.5 s.
