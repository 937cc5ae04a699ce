# A merge reads wide updates by column stripe

**Problem.** A merge copied every payload to a spool, and read it five or six times. That took ten times the roofline of one pass, and one LLM night of 340 sites would spool 14 GB.

## The estimator did not have to change

Algorithm 5 needs the norms, then the median, then the distances from it, and then the clipped sum. But the weights and the median's 64 sites depend on the counts alone, and the median of a column needs only that column.
So one pass can compute the median of a stripe, every norm and distance, and the weighted sum. If the norms then exclude and clip nothing, that sum is the result. An outlier costs one more pass, and so does clipping.

The obstacle was the order of additions: a norm was summed across all columns in index order, which no two processes can share. Algorithm 6 sums by lanes, blocks and segments.
Tests compare it with algorithm 5 to a relative 1e-9, with clipped and absurd sites. `merge_accuracy` has narrow updates, whose arithmetic is unchanged, so it was not run again.

| Option | Why not |
| --- | --- |
| Subtract the clipped sites from the first sum, and read only those again | A lying site's large values would cancel, and leave their rounding errors |
| Sample columns to estimate the norms | A liar who knows the sample, which a verifier must, hides outside it |
| Hold a stripe of every site | At least 256 KiB for each release in each process. Only the median's sites are held, and the others pass in batches of 32 MiB |
| Make 6 the default | Tried first. The command line of 0.6.0 could then not continue any model, and a stored `algorithm = 5` would still spool. A merge now records 6 only if it has a wide update |
| Delete the spool | Inline payloads and narrow files need it, and so do stored versions of algorithms 1 to 5 |

The statistics' digest omits wide values, because it needed two more arrays of the model's size, and the usage roots already cover those payloads.
An export reads them in two passes, and computes its lists on use: 1.6 GiB for 41.9M values, where 12.8 GB had been measured.

## Rounds

The first three rows are single runs on a loaded machine.

| Round | Profile | Change | Gain by itself |
| --- | --- | --- | --- |
| 1 | 12 sites of 41.9M values: the passes took 2.5 s of 26, and publishing 21 | A rounded model's state has parts of 64 MiB. Up to six files travel at once, and the parent's state during the passes | Upload 3.5 to 2.3 s, and verify 7.5 to 6.0 s. Copying to the replicas stayed at 11 to 12 s, so I had wrongly taken that for latency |
| 2 | The model log's leader used 4.5 s of CPU in 7.3 s for 240 MB, which it receives once and sends three times | Its followers copy while the mirror does | 6.3 to 5.8 s, which is within the noise |
| 3 | The median took 422 ns a column: GCC had unrolled the comparator, and left it scalar | A pragma, and slices of 32 columns | 422 to 109-135 ns. With a site's norm reused for its only release, and smaller tiles, the sums went from 0.97 to about 0.8 ns a value |

AVX-512 gained nothing. Threads made the rounding to bfloat16 three times slower, and saved Adam 0.3 s, so both were removed. The readers' `malloc` thresholds took the copy of a reply's body from 4.0% to 1.5% of the samples, in two runs of different sizes.

`weekly_merge --sites 340 --values 12000000 --tensors 2000 --nights 1 --dtype bfloat16` ran alternately on a quiet machine of 32 cores. It has 4.1 GB of payloads, and a roofline of 2.3 s on the readers' eight cores.

| Code | Merge, s | Verify, s | Verify's CPU, s | Peak of all processes, MiB |
| --- | --- | --- | --- | --- |
| Before the rounds, but with the state's parts; a third run hit the harness's timeout | 10.7, 11.3 | 7.0, 6.8 | 39, 36 | 1,811 |
| After | 8.5, 9.3, 9.0 | 5.5, 6.0, 5.9 | 29, 32, 29 | 1,841 |

On the loaded machine, 340 sites of 3M values took 7.2 s to merge and 4.9 s to verify, and 12 sites of 41.9M took 20 and 6.0 s. 340 sites of 41.9M values were not run.

## What stood in the way

[Later rounds](full-size-merge.md) continue from here.

The target was twice the roofline. Verification has 2.6 times, and a merge 4.0.

- **Fixed costs** are about 2 s: the interpreter, the sites' entries, and 0.5 s to start the readers for each pass.
- **A reader** needs 6 to 7 ns of CPU for a byte, against 1.6 for TLS, hashing and summing once. It copies each reply three times, and does not read while it sums.
- **Publishing** passes through the one event loop of the model log's leader, at 30 to 40 MB/s on the loaded machine: 14 s for 41.9M values, or 36 with Adam, for any number of sites.
  The operator should instead send the files to the shard's ingest workers and to each replica, and the leader only confirm that they have them.
- One inline wide payload, which a shard accepts although no gate writes it, keeps a pass in one process.
