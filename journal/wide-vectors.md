# Summing wide vectors one unit at a time

## Problem

The kernel holds every unit's sums, and reads the day again for each partition that fits. About 200 units of 300,000 values fit, so reading was quadratic:
12, 33 and 119 s for 1,000, 2,000 and 4,000 contracts.

## Decision

A column of 4,096 or more values is wide. A first pass reads only the units and counts their rows. The second clips each unit at its last row.

| The unit's rows | Until its last row, it holds |
| --- | --- |
| Are in tensor parts | Their offsets |
| Are decoded, as from Parquet | Its float64 sums |
| Are decoded, and the memory for such sums is full | Their positions. Groups of these deferred units are read again at the end |

Rows are added in row order, and `native/clip.h` serves both paths, so totals and diagnostics equal the kernel's bit for bit. The kernel still counts a wide query's rows and units.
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
| Decode a deferred unit's row groups again | Up to the number of rows in a group times the work. It remains for text, and for Parquet columns that are not lists of floats |
| Decode only the pages or buffers of its cells | Chosen. A Parquet page is given to pyarrow as a file of its own |
| Map tensor parts into memory | It would save a copy, but a truncated file would [kill the process](bug-k16_truncated_arrow_file_sigbus.md) |

## Speed

These are CPU seconds for 2,000 rows of 300,000 float32, on a machine with a load average of 20 to 37. [Performance](../docs/performance.md#wide-vectors) has the final figures.

| Change | Before | After |
| --- | --- | --- |
| Huge pages for each thread's totals, without hashing | 1.7 to 1.9 | 1.5 to 1.6 |
| Those, and reading runs of single-row units without the GIL, with hashing | 5.4 to 7.1 | 3.7 to 5.1 |

The first guess was that the clipping loops were slow. A profile gave them 12%, and gave 18% to waking threads. One thread needs 1.0 to 1.1 s, and four need 1.5 to 1.9 s.

The target of half of NumPy's CPU time is not met: the ratio is 0.51 to 0.59 for 12 GB, and higher for small days, for units of several rows, and for Parquet, where both programs
use pyarrow's decoder. Not tried: adding several units to one tile of the totals, hashing the buffer that was read for clipping, and the processor's float16 conversion.
