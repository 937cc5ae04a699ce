# Summing wide vectors one unit at a time

## Problem

The kernel holds every unit's sums, and reads the day again for each partition that fits. About 200 units of 300,000 values fit, so reading was quadratic:
12, 33 and 119 s for 1,000, 2,000 and 4,000 contracts.

## Decision

A column of 4,096 or more values is wide. A first pass reads only the units and counts their rows. The second clips each unit at its last row.

| The unit's rows | Until its last row, it holds |
| --- | --- |
| Are in tensor parts, or in local Parquet or Arrow lists of floats | Their offsets |
| Are decoded, as from text or an object store | Its float64 sums |
| Are decoded, and the memory for such sums is full | Their positions. Groups of these deferred units are read again at the end |

Rows are added in row order, and squares in the order of `native/clip.h`, so totals and diagnostics equal the kernel's bit for bit. The kernel still counts a wide query's rows and units.
Its passes stay, because millions of narrow units need them, and an index of those would not fit either. The threshold is where a row's work is about that of handling it
in Python. It was estimated, not measured.

The passes can disagree about a row, because whether it is oversized or a header depends on the columns that are read. A unit with fewer rows than counted is clipped at the end.
A row beyond the count is dropped, so no unit is clipped twice.

Under `row_id_column`, a wide cell is hashed only if its unit and ID occur twice. SipHash takes 2 to 3 ns for each float32, about four times as long as clipping.

## Options

| Option | Result |
| --- | --- |
| Spill open sums to disk | Un-noised data must not reach a disk |
| One pass for the norms, and one to add the scaled rows | The norm of a sum needs its rows together, and so does its truncation |
| Decode a deferred unit's row groups again | Up to the number of rows in a group times the work. It remains for compressed streams, and for Parquet columns that are not lists of floats |
| Decode only the pages or buffers of its cells | Chosen for deferred units. A Parquet page is given to pyarrow as a file of its own |
| Locate cells from the levels of pages, or from a batch's offsets | Chosen for local files. An irregular column is left to pyarrow |
| Keep LZ4's window of 64 KiB for each deferred cell | Not built: 40,000 cells would need 2.6 GB |
| Map tensor parts into memory | It would save a copy, but a truncated file would [kill the process](bugs/k16_truncated_arrow_file_sigbus.md) |

## Speed

These are CPU seconds for 2,000 rows of 300,000 float32, on a machine with a load average of 20 to 37. [Another entry](earlier-figures.md#wide-vectors) has the final figures.

| Change | Before | After |
| --- | --- | --- |
| Huge pages for each thread's totals, without hashing | 1.7 to 1.9 | 1.5 to 1.6 |
| Those, and reading runs of single-row units without the GIL, with hashing | 5.4 to 7.1 | 3.7 to 5.1 |

The first guess was that the clipping loops were slow. A profile gave them 12%, and gave 18% to waking threads. One thread needs 1.0 to 1.1 s, and four need 1.5 to 1.9 s.

The roofline for one float32 is the kernel's copy from the page cache, about 0.45 ns, and 0.3 ns of arithmetic. One warm thread reaches 0.8 ns without hashing, and four need 1.0 to 1.1 ns.
NumPy needs 1.9 to 3.4 ns, depending on the load. Its program was made faster for these figures, with BLAS for the norm and reused buffers; it needed 4 to 6 ns.

Each later change by itself, at a load average of 25 to 60. Differences under 20% are ties.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Tiles, with the compiler's loops | Rows in memory, ns a value | 0.9 | 0.9. GCC 12 adds the lanes singly, and emulates a 64-bit product |
| AVX2 and F16C intrinsics | The same, for float32 and float16 | 0.83, 0.96 | 0.29, 0.39 |
| AVX-512, with prefetching | float16, at 300,000 and 4,194,304 values | 0.39, 0.42 | 0.32, 0.29 |
| Several units share a pass over the totals | Parts of 4,194,304 values, ns a value | 1.15 | 0.95 with two units, and no less with four |
| One native call for each task, not for each four units | 2,000 rows of parts, CPU s | 0.77 to 0.83 | 0.68, with a quarter of the context switches |
| All of those | Parts with one row a unit, and with two, CPU s | 1.8, 2.3 | 1.4 to 2.5, and 1.6 to 2.1. The first is a tie: copying and contention hide the gain |
| Locating Parquet cells | 250 scattered units, CPU s | 2.2 | 0.31 |
| Locating Arrow cells, with the new loops | 4,000 units in LZ4, CPU s | 4.7 | 1.4 |
| Of that, skipping the headers of uncompressed LZ4 blocks | ns a value | 5, through the codec | 2.0 with `preadv`, and 1.2 natively |
| Reading deferred text cells by offset | 3,000 scattered units of 50,000 values in 512 MiB, CPU s | 90 | 25. 300 units, which all fit, take 1.5 |
| One descriptor for hashing a file | 3,000 rows of parts with hashing, CPU s | 4.7 | 4.0 |
| A scan of Snappy without branches | DuckDB's bfloat16 values, ns a value | 18 | 17 to 19. Removed |
| One or two threads, or tasks four times as long | 3,000 rows of parts with hashing, CPU s | 4.0 | 3.7, 3.9 and 3.9. Not kept |

## Hashing the buffer that is clipped

Separate hashing threads copy each part from the page cache a second time. So one task reads a local tensor part in order, and hashes each row and the gap before it.
For those rows, the verified bytes are the summed bytes. A row is still read twice if its unit ends in a later part, or for a second wide query. What no task hashed is hashed at the end.

SHA-256 is sequential, so separate threads remain if a part exceeds one thread's share of the table, or if units are scattered over parts.

The first design called `hashlib` for each row, and clipped every 4 MiB, for 2^17 to 2^20 values. Cells are medians of alternating runs on four shared cores, in CPU seconds, at a load average of 50 to 70.

| Parts | Runs | Before | After | Hashing alone | NumPy | Ratio before and after |
| --- | --- | --- | --- | --- | --- | --- |
| 1,500 rows of 300,000 float32 | 7 | 2.60 | 2.43 | 1.67 | 1.47 | 0.63, 0.52 |
| The same in bfloat16 | 7 | 1.68 | 1.44 | 0.88 | 1.63 | 0.49, 0.34 |
| 125 units of eight float32 rows | 7 | 1.77 | 1.67 | 1.15 | 0.49 | 1.3, 1.1 |
| 3,200 rows of 2^17 bfloat16 | 3 | 1.72 | 1.56 | 0.79 | 1.31 | 0.71, 0.59 |
| 240 rows of 2^20 float32 | 3 | 1.0 to 1.8 | 0.95 to 1.6 | 0.87 | 1.47 | Too variable |
| One part of 600 rows, which keeps separate threads | 3 | 1.10 | 1.09 | 0.67 | 0.71 | 0.61, 0.59 |

The ranges of the runs overlap. Wall times tied over seven runs, but another three gave 2.9 s against 2.4 s before for the first row, and no CPU gain for the third. Threads' own clocks give the saved copy as 0.2 s for the first row. With over eight idle cores, which was not measured,
wall time may be a fifth longer, because the eight hashing threads also clip.

| Variant | Result |
| --- | --- |
| Clip after each row, or after 2, 4 or 8 MiB | Clipping takes 0.31, 0.25, 0.22 and 0.21 of the time of SHA-256 |
| Reduce the cost of starting | Not changed. Four rows take 0.06 CPU s, mostly to import `pyarrow.compute`, which decodes the units |

## Hashing inside the clipping loop

That design still waited for memory: adding a row cost 0.7 ns a value, because 4 MiB exceed the L2 cache. It also took the GIL for each row, and excluded adapters of 1,081,344 values.

`add_clipped_units` now reads 32,768 values, hashes them in the cache, and adds their squares. SHA-256 is latency-bound, so its loop also prefetches the next range of the totals and of the previous units,
which is then truncated and added. Two workspaces alternate, because the integer norm check needs the previous units whole. OpenSSL cannot prefetch for its caller, so `native/sha256.c` uses x86's SHA extensions.
Its digests are only compared with the manifest's, so a defect refuses a day. Other processors use separate threads, and lose the saved copy.

Medians of three alternating runs on three shared cores, at a load average of about 40. The totals of both designs are identical.

| Parts | CPU s, before and after | Wall s | Hashing alone | NumPy | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1,500 rows of 300,000 float32 | 2.48, 2.04 | 1.43, 0.97 | 1.64 | 1.70 | 0.50, 0.24 |
| 125 units of eight such rows | 1.85, 1.31 | 1.16, 0.67 | 1.13 | 0.51 (0.32 to 0.60) | 1.4, 0.37 |
| 3,200 rows of 2^17 bfloat16 | 1.66, 1.13 | 1.23, 0.48 | 0.77 | 1.41 | 0.63, 0.25 |
| 300 rows of 1,081,344 float32, in 12 parts | 1.97, 1.41 | 1.03, 0.63 | 1.07 | 1.42 | 0.63, 0.24 |

The last input takes 1.42, 0.97 and 0.72 s on one, two and three cores. More were not measured.
The figures include a second change: batches of up to 128 rows no longer import `pyarrow.compute`, which saves 10 MiB. The loop alone saved 7 to 26% of the CPU time in single pairs of smaller runs.
Prefetching was not timed separately. Zeroing new huge pages is 4 to 11% of these short runs.

## What misses the target

The target is half of NumPy's CPU time.

| Case | Ratio | Cause |
| --- | --- | --- |
| Parts of one or two rows | Not compared | About 4 ms for each part. Not profiled |
| Uncompressed Arrow | 0.52 | NumPy maps the file, and copies nothing |
| Compressible values | 0.69 to 1.3 | Both programs use the same codec. Indexing a compressible Snappy page adds 7 ns a value, about what skipping pyarrow saves. LZ4 in Arrow gave 2.0 for 300 rows, a third of it to zero new pages |
