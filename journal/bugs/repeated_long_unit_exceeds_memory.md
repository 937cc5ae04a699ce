# A repeated long unit label exceeds the memory limit

**Found by.** An independent tester (a model).

**Symptom.** One label of 60,000 bytes in 30,000 Parquet rows took `releaser serve` to 2,766 MiB under a limit of 1,024. `compute_totals` peaked at 4,023 MiB
for an Arrow dictionary, as in 0.3.0.

**Cause.** A batch's row count follows from the stored sizes, in which a dictionary holds the label once. The unit column is then expanded for each row.

**Fix.** `readers/shared_values.py` measures what each row takes once its dictionaries and views are expanded, also inside lists and structs, and
divides a batch at 16 MiB. That covers units, labels and values. One Arrow row above 32 MiB is an `oversized_row`, as it is without sharing, and one
Parquet row that cannot fit the limit is refused, as other huge cells are.

A Parquet leaf is decoded as a dictionary if its dictionary page holds a long text. Doing so for every unit column would hash every label. The page is
not examined if the footer's size statistics show a small chunk. When a growing leaf is read again without its dictionary, other long leaves keep
theirs, and the earlier rows are decoded in the measured batches. That replaces a minimum of 2,048 rows, which let long category labels exceed the
limit. The script's peak is 139 MiB.

**Still open.** A column with pages in a delta encoding, which pyarrow cannot decode as a dictionary. In `DELTA_BYTE_ARRAY`, a row may also repeat the
previous one, and only the prefix lengths in every page bound a batch.

**Failed attempts.** The first read those lengths only if the footer's size statistics showed much more text than the pages hold. pyarrow omits the prefixes
from that statistic, and stated 65,538 bytes for 64 MiB. The second read them in every large column of that encoding, with 100 more lines of Python. It bounded
the batches, except for lists of several texts, but slowed every ordinary file of that encoding, so it was not kept. A native decoder was not tried, and would
still download each such column twice.

| `DELTA_BYTE_ARRAY` units | Without the attempt | With it |
| --- | --- | --- |
| One label of 60,000 bytes in 30,000 rows: pyarrow's peak | 2,289 MiB | 22 MiB |
| 1,000,000 UUIDs in one file: CPU time of three runs | 0.29 to 0.43 s | 0.86 to 1.19 s |
| The same in 250 files | 0.22 s | 1.02 to 1.29 s |
| Requests to an object store for the one file | 59 | 156 |

**Test.** `test_rows_that_repeat_a_long_cell_have_bounded_batches` and the tests after it.
`test_rows_that_repeat_a_long_prefix_in_a_delta_encoding_have_bounded_batches` is expected to fail.

**Cost.** Millions of instructions under Cachegrind for one `compute_totals` on one thread, of a sum and a histogram over 1,000,000 rows.
Each is the difference between a process with two calls and one with a single call, measured once.

| File | c49c699 | Before this fix | With it |
| --- | --- | --- | --- |
| CSV | 2,322 | Not measured | 2,369 |
| JSON Lines | 3,731 | Not measured | 3,777 |
| Parquet from pyarrow | 966 | 1,012 | 1,014 |
| Parquet from Polars | 1,058 | Not measured | 1,094 |
| Parquet from DuckDB | 945 | 993 | 1,026 |
| Arrow with views | 1,103 | 1,153 | 1,247 |
| Arrow with dictionaries | 826 | Not measured | 951 |

Days of 250 small files ranged from 13% fewer to 7% more than with c49c699. One unit label of 30 MB took the first Parquet day from 0.26 s to 0.50 s of CPU time.
