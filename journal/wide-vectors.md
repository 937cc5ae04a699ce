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
| Map tensor parts into memory | It would save a copy, but a truncated file would [kill the process](bug-k16_truncated_arrow_file_sigbus.md) |

## Speed

These are CPU seconds for 2,000 rows of 300,000 float32, on a machine with a load average of 20 to 37. [Performance](../docs/performance.md#wide-vectors) has the final figures.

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

## What misses the target

The target is half of NumPy's CPU time.

| Case | Ratio | Cause |
| --- | --- | --- |
| float32 parts of 300,000 values; bfloat16 | 0.38 to 0.97; 0.34 to 0.59 | NumPy's arrays fit the cache, so the roofline alone is 0.4. Starting costs 0.35 s, and the hashing threads compete for memory |
| Eight rows for each unit | 1.2 | NumPy clips once for eight rows, so copying the file is half of its time |
| Uncompressed Arrow | 0.52 | NumPy maps the file, and copies nothing |
| Compressible values | 0.69 to 1.3 | Both programs use the same codec. Indexing a compressible Snappy page adds 7 ns a value, about what skipping pyarrow saves |

Not tried: hashing the buffer that was read for clipping, which would save one copy of 0.45 ns. It needs each part to be read in order.
