# The accumulator

## The problem

A rank-16 LoRA of Llama-3-8B has 41,943,040 values, so one bfloat16 gradient has 84 MB, and 20,000 contracts would write 1.7 TB a day.
The targets were 11 contracts a second from four trainers over TLS on four cores, in 1.2 GiB, a flush within 1 s, and 1 GB of disk for a day.
[The manual](../docs/accumulator.md) describes the result, and [Performance](../docs/performance.md#the-accumulator) has its figures.
The figures of this page are from a busy 32-core AMD EPYC virtual machine with OpenSSL 3.0, unless they say otherwise, so CPU times are more reliable than rates.

## What a client is promised

**A unit's record is its keyed hash and a random ID of its row.** A client keeps the record of each unit that it was told counts. Whenever the accumulator loads a sum
again, for any reason, the sum gets a new ID, and the client sends its records to learn which are lost. One mechanism thus covers a restart, a second accumulator, a seal, an eviction and a new plan.

| Option | Why not |
| --- | --- |
| A session that ends with the connection | A restart after a flush, or an idle timeout, would be an error although nothing is lost |
| An ID of the sum alone | A client whose rows another client had flushed before a crash, or before the seal, would be told that they are lost |
| The unit's hash without a row ID | After a crash, another trainer's row of that unit would pass for the client's own. A repeated request could not return True either |

The client refuses to flush until each lost unit has been named again. Otherwise a trainer that only retries the failed call would get a flush that covers less than it was told.

## The summed part

It is signed, not authenticated by a MAC, so the releaser and an auditor need no secret. The index has a digest of each 4 MiB, which threads compute during the write.
It comes last, so that the totals start at offset 0 and can be written with `O_DIRECT`.

A local replacement needs a comparison, and a lock would let a paused process block the seal. So a writer stages its file, deletes the other staged files of that part, compares, and renames, as `LocalDay` does for markers.

In a store, an upload can arrive after the seal has listed the earlier version. Three designs were considered:

| Option | Result |
| --- | --- |
| A new name for each version | The seal would have to choose between versions, and a deletion can race its listing |
| The releaser accepts a signed successor of the listed part | A sealed day could change after its release, and the late flush could neither be confirmed nor refused |
| **Undo the upload, as `OutcomeWriter` does** | The last part waits in `TMPDIR`. A crash before the undoing holds the day back until `outcomes seal`, as for any part |

The first version compared every unit setting of the part with the releaser's. A site that adds a `unit_pattern` for its main table's exporter would then have sent a day of noise, so another pattern is only a warning.
Another `unit_type` or `unit_matching`, or a missing register, can break the privacy bound, and still empties the query.

## Receiving

The nodes' HTTP server has one core and buffers whole bodies. At 1.1 CPU ms for each MB it could not exceed 11 rows a second, so the first version had a thread for each connection.
**The guess that `ssl` releases the GIL, and that threads therefore scale, was wrong.** It releases it for each record of 16 KiB, and each collision costs a futex wake-up: a quarter of the profile was in the scheduler.

CPU ms for each 88 MB in a server that only receives, over two to four runs:

| Receiving loop | One thread | Four threads, busy machine | Four threads, four idle cores |
| --- | --- | --- | --- |
| `BufferedReader.readinto` | 114-130 | 233-245 | 303-343 |
| `SSLSocket.read` | | 176-197 | 268-269 |
| The private `_sslobj.read` | 112-116 | 180-205 | 254-270 |
| `read` with `SO_RCVLOWAT` | | 177-185 | 261-268 |
| `read`, and a sender with `TCP_CORK` | | 211-220 | 257-301 |
| `MemoryBIO` with reads of 256 KiB | 101 | 229-234 | |

No loop passed 11 rows a second, and more real parallelism made each worse. A native loop would need the private `SSL *` of Python's socket.
So each connection now has a forked relay, which ends TLS and HTTP, and passes the body over a Unix socket. The accumulator reads a whole row in one `MSG_WAITALL`.
Shared memory would save that copy, but has no huge pages by default, and needs a protocol for lending buffers.

| Change, by itself | Contracts a second | CPU ms for each |
| --- | --- | --- |
| First version (b18719e9) | 7.5-9.6 | 209-224 |
| The tight loop of `read` | 8.6-11.8 | 155-200 |
| Relays | 17.4 | 174, with the relays |

On a quiet machine, in three alternating runs, the first version did only 4.8-5.8 contracts a second at 329-372 CPU ms, and the relays 19.0-21.0 at 177-193. So the busy machine had hidden most of the problem.
With the trainers on the accumulator's own four cores, the busy machine did 13.2. What remains is about 100 ms of TLS, 45 of clipping and 30 for the Unix socket, so four cores could reach about 27 without that copy.
Rows of 110,592 values or fewer are limited to about 500 a second by 1.7 ms of Python for each, as measured before the relays.

A row is answered once its norm is known, and is added while its trainer computes the next. Rows that wait by then share one pass over the totals.

## The flush

Seconds to write, sync and rename 336 MB, over four to eight runs:

| Method | Seconds | CPU seconds |
| --- | --- | --- |
| Buffered | 0.24-1.71 | 0.11-1.00 |
| Buffered, with `POSIX_FADV_DONTNEED` after each 16 MiB | 0.23-0.39 | 0.14-0.33 |
| `O_DIRECT` through a buffer of 2 MiB | 0.47-0.95 | 0.14-0.17 |
| **`O_DIRECT` from the totals** | 0.14-0.47 | 0.00-0.02 |

Additions wait for that write, which saves a second copy of the totals. A flush to MinIO on the same machine took 2.0 to 2.5 s. A conditional write is one request, which MinIO hashes and
writes on one core. So each block now stores its totals in the fewest bytes that hold them all.

| `benchmarks.accumulator --units 100`, one run each at a load of 16 to 33 on 32 cores | int64 | Packed, here in 3 bytes |
| --- | --- | --- |
| The part, MB | 336 | 126 |
| Three flushes to MinIO, s | 1.54, 2.13, 1.54 | 0.69, 0.66, 0.78 |
| Sealing and reading there, s | 1.42 and 1.31 | 0.56 and 0.69 |
| Three flushes to a disk, s | 0.17, 0.24, 0.24 | 0.14, 0.15, 0.16 |
| Sealing and reading there, s | 0.25 and 0.32 | 0.10 and 0.10 |

The part's size now depends on the totals' magnitude, as a day's files depend on its rows. It stays inside the site, and `releaser serve` hides the time of reading.

## More windows than memory

Five trainers that opened five windows at once kept five sums, in 2.2 GiB, because a load in progress was not counted. A load now reserves its memory first.
Evicting at once would let each window evict another before its first row, so a sum in use keeps its memory for 5 s and one row. A discarded sum frees its totals at once, although a running upload still refers to it.

## Reading gradient files

Each thread had its own totals, a row and a unit's sums, or 24 bytes for each value. So the default limit allowed one thread at 42 million values, which took 13 times as long as hashing the files.

If that memory does not fit every thread, they now share one array. A thread streams a unit once for its digest and its norm, through a buffer of 256 KiB. Eight measured units then share one pass over the totals,
which reads them again from the page cache, in stripes that any thread may take. That second read is not hashed; the file's version is compared after each stripe instead.
Rows that must be loaded, such as those of a store or of Parquet, still need 16 bytes for each value, and as many threads load as the limit allows.

| float32 input | CPU time over that of hashing | Peak, MiB |
| --- | --- | --- |
| 32 units of 41,943,040 values | 1.5 | 474 |
| 8 such units of two rows each, whose digest then needs a third read | 2.0 | Not measured |
| 400 units of 3,000,000 values | 1.4 | 177 |

On eight quiet cores the first input still took 1.38-1.48 s, or 2.7 times its hashing. A timeline of the threads showed three causes:

| Change | Gain, of about 1.45 s |
| --- | --- |
| Units are converted without `pa.array`, which imports pandas if that is installed | 0.22-0.30 s |
| Idle threads take stripes. The thread that queued the last pass had added it alone | 0.1-0.2 s, within the noise of single runs |
| Twice as many parts are queued, so that the last ones precede those stripes | About 0.1 s |

With all three, it takes 0.95-1.01 s there, or 1.81-1.92 times its hashing. Few units amortize the totals' page faults less: eight bfloat16 units of 134 million values took 2.9 times their hashing, in 1,136 MiB.
Taking stripes before a unit instead of after it gained nothing: the thread with the last unit then took them alone.

For the second input, `benchmarks.wide_vectors` reported a difference from NumPy: 46 values differed by one grid unit, where it allowed 35. Its tolerance was wrong, and neither sum.
The squared norm has a relative error of 2e-13 in the kernel's eight lanes and of 1e-13 in BLAS, and the bound is enforced in integers afterwards. With the squares added in the kernel's order, NumPy gives the same totals, which the benchmark now requires.

## An independent check

An independent tester (a model) ran these on real processes. It found [a loss after a change of cadence](bugs/flush_confirms_rows_for_former_cadence.md), [a failing `node move`](bugs/node_move_fails_beside_accumulator.md),
[blocked trainers](bugs/stalled_upload_blocks_other_trainers.md) and [a held day](bugs/unknown_file_in_summed_table.md).

| Check | Result |
| --- | --- |
| 130 days, 54 of them in MinIO, each with three trainers, one or two accumulators, up to four random kills, pauses, reloads, failing writes or store outages, and a racing seal. Each row marked its unit and its attempt in the totals | Each confirmed unit counted once, with the row that was told it had won |
| 201 random plans in one process, with two filtered queries, clip norms from 1e-30 to 1e30, up to 600,001 values, and extreme values of five types | No unit moved a total by more than its clip norm. The totals equalled those of files, for any number of threads |
| 700 requests with inconsistent layouts and random bytes | Each was refused as bad input, or stayed within the bound |
| 52 spellings and types of a unit, under four unit settings | As many units as in files |
| One flipped bit in each byte of a part | Refused, or the same totals. The releaser does not read the units or the nonce |

The limit on open sums is not strict: windows that load at the same time each find room. Five trainers with five windows of 41,943,040 values kept five sums, in 2.2 GiB.
