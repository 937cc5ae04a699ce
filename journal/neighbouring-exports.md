# Neighbouring tables from real exporters

**Problem.** The reader's property tests imitate exporters. A review wrote neighbouring tables with pandas 3.1, Polars 2.2, DuckDB 2.0 and
`OutcomeWriter` in 25 forms, 150 random pairs each, and 1,350 tables with Spark 4.3. Random cells found one fault: a unit that is labelled with a
column's name can pose as a second header. The other faults depend on column types, row counts or pairs of labels, and came from reading the code.

## The units 1.1 and 1.10

| Option | Result |
| --- | --- |
| Remove trailing zeros from all text | Two contracts merge in silence, even under `"exact"`. With values of 1 and -100 clip norms, adding the second moves the total by two |
| Remove them only from typed numbers, as 0.2.0 did | The decimal 7.50 is two units in Parquet and CSV |
| Let a typed number match any spelling | Not built: it needs a third state in the kernel and the register, and `"exact"` still splits the decimal |
| A decimal keeps its scale, and trailing zeros are a spelling, like letter case | Chosen. Exports of one decimal column agree. A day with both spellings is ambiguous until `unit_matching` is set, also if both are typed |

A decimal comma is a spelling too. In a file with semicolons, `1,000` had become the unit `1`; it now follows the rule for values.

## Days that one unit held back

- pyarrow cannot take values from text views, which Polars uses for a categorical's dictionary. The reader did so only if a batch had fewer rows
  than the dictionary had entries, so the row count decided whether the day left.
- With columns named `0`, `1`, ..., as pandas names them, the row of unit `1` with a cell `0` was a second header.

A row whose unit and another cell are names with letters is still a header. No rule can tell it from one, and reading a real header as a row
misreads every row after it.

## Days that were spent on a wrong total

| Day | Rule | Why no lower limit |
| --- | --- | --- |
| An export that was repeated, in parts of under 100 units | Units count across all repeated parts of 10 or more units | An agent's parts of one or two units are often equal by chance |
| Column-oriented JSON with a final line break | The only row's unit has row numbers as keys, or 100 values | A part may have one row with a composite unit |

Both rules read only unit labels, which the guarantee assumes to be honest.

## Time

Each batch converted every label of a shared dictionary, so one unit's labels cost time in all batches. A batch now converts the labels that it
uses. pyarrow still copies a Parquet dictionary for each batch.

## The second search, after the one-pass readers

It wrote 3,300 pairs in 25 forms with the same exporters, and 125 with Spark 4.3. A day had up to 12 parts with different writers and column
orders, and compressed parts had several members. Each pair was compared with 57484aa, and its clean day with a plain Python sum. Another 9,300
damaged files were read under AddressSanitizer. No pair differed by more than the clip norm, and the sanitizer found no memory error.

| Fault | Before | Fix | After |
| --- | --- | --- | --- |
| ISA-L's file class, like Python's, skips zeros after a gzip member | A zero-filled member lost its rows in silence | One loop over members, for gzip and bzip2 | Refused |
| pyarrow fails on an empty bzip2 member between others | A day was held back unless some unit had a row in that appended batch | The same loop | Read |
| The thread count followed the mean size of a segment, and a file of another format ended a run | One unit's 400 parts of one row took 1.2 million rows from 0.25 s to 0.82 s | Segments count by their bytes, and files are sorted by format | 0.24 s and 0.32 s |
| A null array from DuckDB failed a run of small files at each size, until they were read alone | One such row in each of 1,500 files took 0.17 s to 2.5 s | Only that column is read by row group | 0.77 s |

Times are medians of 9 on 4 cores, run alternately. The member loop ties with ISA-L's file class on one large file, and is about 15% faster on
4,000 small ones. It costs 17 µs more for each member, because it copies the unread input. Sorting by format changes the order in which a day of
mixed formats is summed, and so can change the last digits of a total.

Three differences remain.

- **A long Parquet cell.** pyarrow decodes a whole batch, and cannot skip a row. One vector of 100 million zeros is a file of 1.3 KB that takes
  2.2 GiB to read. A label of 500 KB in 2,000 rows of a small file takes 1.1 GiB. If the releaser is killed for that, the day is missing. A
  bound needs a decoder that reads lengths before values.
- **Null arrays from DuckDB** still cost 0.4 ms for each small file, or 400 s for the largest day of a million files. Below the `ReadingSlow`
  alert, the default schedule has 900 s to spare.
- **A unit that is labelled with a column's name** can still pose as a second header. The search met this by accident, with the unit `X` and
  the column `x`.
