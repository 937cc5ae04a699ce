# Payload files through a shard's workers

**Problem.** For each request of up to 512 KiB, a replica's only process verified a signature, read a majority's state, decoded the leaf's record, hashed the bytes three times, and sent them to both peers. Each peer hashed the file once more.
All replicas together stored 9 to 12 payload MB for each CPU second with files of 1 MB, and 27 with files of 16 MB. The targets are 50 and 80. [ingest-processes](ingest-processes.md) covers the processes, and this entry what they do.

## Who may write what

A worker can be paused between any two steps, and resume after an erasure.

| Option | Result |
| --- | --- |
| A worker creates the file, deletes what was refused, and the removal repeats | A worker that resumes and then dies leaves erased bytes until the next pass, after the shard has signed that they are gone. With one shared partial file, a stale worker could also delete a newer upload |
| One part file for each request, as in an object store | No shared file, but backups, repair and the files of 0.6.0 would all need a second layout |
| **Only the state process creates, renames and deletes; a worker opens without `O_CREAT`** | A late write fails, reaches an unlinked file, or repeats verified bytes. Nothing needs deleting or repeating |

An upload's ID lasts as long as one partial file, so a write to a deleted file cannot count for its successor. The `shard-erasure` simulator catches a worker that creates files within 12 seeds.
A worker does not rename the file either: a paused one could give a later, incomplete file the final name.

An object store cannot make a write conditional on the state process, so its implementation of `shard/payload_stores.py` needs the first row. It also needs these additions, and no other call:

- `WriteGrant` and `ReadGrant` name the objects, whose keys have the windows.
- `accept_chunks` puts the range on a majority's record log, and `has_file` reads that fact. A grant then lists no member to forward to.
- A worker on another machine makes the same calls over mutual TLS, with timeouts. It can have an error reply signed, but no receipt.

## Copies

The gate's worker forwards each range to both peers, and answers once a majority has it. What follows was found while making each byte cross between replicas once.

| Cause of repeated bytes | Rule |
| --- | --- |
| A receipt's exchange of sizes told the slower peer that it lacked the file, so it fetched what was already queued for it. 0.6.0 did the same after 1 s | A replica first asks its peers which forwards are pending. A worker's report expires after 5 s |
| One peer finished a file before the gate's own replica had written it, so no forward was reported yet. With 24 sites of 16 MB, up to 15% of the files' bytes were fetched again | An upload counts as pending for 1 s after its last step |
| On a full link, all forwards shared it and could expire together, and the uploads were slowed for only 1 s. This was found by reading the code | Each worker queues forwards behind 16 MiB in flight, and an upload waits as long as that queue advances |
| The scrub searched the peers for every missing file, also during its upload | It skips a site that has written in the last 5 s |

A member that is 32 MiB behind is skipped, and fetches the rest through its workers. It takes first the site that has most recently asked for a receipt, because a gate stops asking once it has one.
Putting waiting uploads first in the forwarding queue was rejected: one range could then reach only one peer, and the next only the other, so that neither has the file.

With one replica stopped for 75% of the time, the replicas exchanged 2.00 to 2.15 copies of 1 MB files, and 2.00 to 2.02 of 16 MB files, in three rounds each. The least possible is 2.
In 0.6.0, every change of any site's files also woke every request that waited for a receipt. The signal is now for one site.

## CPU time

`python -m benchmarks.vendor_load night`, with 39 small releases beside each file. CPU time is that of all replicas until all three have every file, and omits each run's first round.
These rows were measured on a machine with a load average of 30 to 40, with one request for each 8 MiB. Each pair ran in turn.

| Change | Files | State processes, ms a site | Workers, ms a site | MB for each CPU second |
| --- | --- | --- | --- | --- |
| Buffered writes | 1.08 MB | 14 to 16 | 21 to 22 | 29 to 31 |
| `O_DIRECT` | | 15 | 15 to 17 | 34 to 37 |
| Buffered writes | 16.2 MB | 36 to 39 | 254 to 303 | 48 to 56 |
| `O_DIRECT` | | 35 to 38 | 194 to 220 | 64 to 70 |
| The state process creates, syncs the file and syncs its name, in three thread calls | 1.08 MB | 14 to 17 | 15 to 19 | 31 to 37 |
| It creates inline, and a worker syncs a whole file with its write | | 12 to 14 | 16 to 19 | 35 to 40 |

These are from a quiet machine of 32 cores, with the gate's own request sizes: `--rank 8 --sites 340` and `--rank 120 --sites 30`, in three alternating runs of three rounds. The later commit also has other changes to the gate and the transport.

| Commit | Files | Requests a site | State processes, ms | Workers, ms | MB for each CPU second | In the first round |
| --- | --- | --- | --- | --- | --- | --- |
| fb85655a, before the last row's change | 1.08 MB | 2 | 13 to 16 | 14 to 18 | 32 to 40 | 24 to 32 |
| e82b2ef1 | | 2 | 10 to 12 | 14 to 15 | **41 to 45** | 33 to 38 |
| fb85655a | 16.2 MB | 11 | 27 to 35 | 172 to 193 | 72 to 82 | 64 to 68 |
| e82b2ef1 | | 22 | 33 to 40 | 197 to 219 | **63 to 71** | 53 to 56 |

**Both targets are missed.** At 16 MB the later commit is worse. Its gate divides a file into twice as many requests, which is the probable cause; that was not timed by itself.

Without files, a site costs the state processes 4.3 to 5.3 ms. So a file of 1 MB costs each replica's state process about 2 to 2.5 ms, which is not yet small: two calls from a worker, a creation, a rename, a directory sync, and three more rounds between replicas.
Its profile is flat.

**What stands in the way at 1 MB.** The target allows 21.7 ms for a site. Under `cProfile`, TLS, its copies and the two hashes took 13 ms in the workers. Three writes take about 2.5 ms, and the entries 4.5 ms, which leaves under 2 ms for everything else.
The request's signature covers a hash of the whole body, so every byte is hashed twice. A signature over the chunk digests would save 1.1 ms for each MB, but changes the protocol.

Not done, for an estimated 2% of the CPU time: granting from the delivery's confirmed state, without another majority round. It would add cached state to a trust decision.

An empty replica refilled 222 MiB of adapters in 1.3 to 1.6 s, against 2.7 to 3.3 s for 0.6.0 (`shard_refill --sites 30 --nights 7 --rank 8`; two runs each, on a busy machine).

## Wrong guesses

- A microbenchmark showed `O_DIRECT` gaining nothing at 8 MiB, so the first version used buffered writes. It reused freed pages. Under a real night, allocating page cache was half of the workers' time.
- Checking a partial file's size looked free. It made each site's first upload sync two directories on the event loop, as only a restart should.
- A replica without space refused a copy only after it had asked its peers. Its repair loop then always found a copy running, so it never became ready.
- A delay was expected to bound a site that repeats chunks. With many connections it does not, so such a site now loses its grant and is refused.

## Left as it is

A peer other than the source that answers 0.5 s after twice the source's time counts as forwarding nothing, so that a dead one delays no copy for long. With 25% packet loss between replicas, about 4% of their bytes are still sent twice.

A probe lists the chunks that a peer is still forwarding, unless a copy of the whole file is advancing. Waiting for them would save some bytes after a gate changes replicas, but would tie that gate to the slow replica that it has just left.

## A third round of profiles

At 1 MB, a site cost the state processes 10.5 ms and the workers 14 ms, where the target allows 21.7 in all. Both profiles are flat.
The state process's largest part is the replay of 40 entries on each replica, at 15%, and no other function has over 5%. The workers spend 30% in the kernel, 24% in OpenSSL and 14% in copies.

| Change; side by side on a busy machine, two rounds each after the first | Files of 1 MB, MB for each CPU second | Files of 16 MB |
| --- | --- | --- |
| None | 38, 38 | 48, 54 |
| Higher thresholds for `malloc`; not kept | 37, 38 | 52, 50 |
| A low-water mark on the connections between workers; not kept | | 46, 51 |
| [Half as many requests](adaptive-upload.md#a-second-review-with-traces-of-each-request) | | 60, 64 |

Two of a file's five rounds between replicas could go, for an estimated 5%, but only by putting cached state into a trust decision. The night does not wait for this CPU time.

**The small release** waited 0.3 to 0.5 s for its `/v1/deliver`, in the state process's queue behind 340 nights of the same size class. Its witnesses answered within 0.06 s.
Bodies under 4 KiB now have their own queue. Beside 200 sites, the slowest release took 0.19 and 0.20 s, against 0.39 and 0.24. It still waits for each busy process's current batch, on two replicas.

## A fourth round: the fixed cost of a release

3,400 sites are bound by the state processes and the witnesses. The table has the event loop's CPU time in all three state processes, with an object store, from a sampler that weights by thread CPU time.
Before is a night of 500 sites, and after one of 850 on four cores, both on a busy machine. A site makes 10,200 function calls in the three.

| Share of the event loop, % | Before | After |
| --- | --- | --- |
| Replay of 40 entries on each replica | 14 | 18 |
| Seven signature checks and four signatures | 9 | 11 |
| Creating and renaming the manifest | 11 | 2.5 |
| Building the two heads, with their rounds and receipts | 8 | 5 |
| Appending, syncing and saving the log | 9 | 10 |
| Everything else, of which no function has 2.5 | 49 | 53 |

These are `vendor_load night --rank 8 --sites 340`, with four variants at once on eight cores each of one quiet machine, and a store that discards. Cells have the ms for a site in three runs.

| Change | With a store: event loops | All threads of the state processes | On disks: all threads |
| --- | --- | --- | --- |
| None | 11.5, 13.6, 11.5 | 13.6, 15.7, 13.3 | 14.3, 14.0, 14.4 |
| A manifest is written in one job of a thread | 10.8, 10.8, 9.3 | 14.3, 14.7, 12.4 | |
| And a delivery whose file is still to come repeats the last receipt, without a round; fewer `stat` calls and name hashes | 9.8, 10.1, 8.0 | 13.5, 14.4, 11.5 | 13.6, 13.8, 13.5 |

So the event loop, which limits one shard, needs a quarter less with a store. The total falls by only 7%, and by 4% on disks. The skipped round rests on the delivered size, which every vote already counts.
Files of 16 MB reached 83 to 91 MB for each CPU second. Files of 1 MB reached 35 to 41, against 35 to 41 before, while the four vendors shared one disk and all cores. **The target of 50 is still missed.**
At `df17194c`, one vendor on 32 cores reached 37, 35 and 43 with files of 1 MB, and 74, 71 and 90 with 16 MB, so **80 was met in one run of three.** The host withheld CPU time in the first two.
The small release's slowest took 0.16 to 0.29 s beside the former, and 0.11 to 0.25 s beside the latter.

**What stands in the way.** The workers take 15 ms of a site's 29. TLS is about half of that: three receptions and two transmissions. No copy that Python can remove is over 3% of it.

| Tried, and not kept | Result |
| --- | --- |
| The manifest's system calls in one C function, without the GIL | No gain beyond the noise |
| Batches of 10 and 4 ms for 30 | The small release's slowest delivery fell from 0.29-0.34 s to 0.18-0.21 and 0.15-0.17 s, on a busy machine. With 8 ms on the quiet machine, its shared disk hid any gain |
| Queueing the requests for grants | The same disk hid any gain |

**The small release still misses 0.1 s.** Its slowest took 0.11 to 0.22 s with a store, and 0.08 to 0.12 s beside files of 16 MB. In a trace on a busy machine, the first release waited 0.11 to 0.15 s at the witnesses, behind 340 requests that look like its own.
Its delivery then needs about six iterations of two event loops, and each took 20 to 40 ms, because about a hundred uploads have a step in each.

## The small night and the demo against 0.6.0

Three alternating runs on a quiet machine. The nights omit each run's first.

| Benchmark | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| `vendor_load night --sites 340`: p99, s | 0.47 to 0.63 | 0.49 to 0.67 |
| `fleet_night --sites 40`: p99, s | 0.40 to 0.53 | 0.47 to 0.57 |
| Its gate leaders' CPU s | 1.60 to 1.87 | 2.17 to 2.43 |
| `egressgate demo`, s | 8.9 to 9.6 | 9.7 to 12.0 |

The leaders' loss was in their noise thread. Each narrow query had its own call of OpenDP, which costs 0.17 ms before its first value, while 0.6.0 made one for each sigma. That is restored.
Eight leaders then took 0.51 s a night against 0.49 s for 0.6.0, side by side on a busy machine, and 0.67 against 0.51 before. At `df17194c`, three alternating runs of `fleet_night --sites 40` had a p99 of 0.42 to 0.62 s against 0.37 to 0.70 s for 0.6.0, and the leaders took 1.9 to 2.6 CPU seconds against 2.1 to 2.6. The host withheld CPU time in about half of those runs.
Each run's first night, which those figures omit, still costs the leaders more: 3.1 to 3.3 s against 2.4 to 2.9. That was not profiled.
The demo now also decides on a candidate and replays a release. Its steps were not timed apart, so a loss in the others is not excluded.

With eight shards, 24 sites of 16 million values offered 1.06 and 1.05 copies on their uplinks, with headers (`adapter_night --sites 24 --shards 8 --rank 120 --contracts 3`).
