# Rows that are ambiguous, and what a unit is

**Problem.** One contract could decide whether a day left: a cell `5%`, a 5 MB note, an unpaired surrogate or the removal of the only
row with some JSON key made the day unreadable, and the vendor saw it go missing. One contract could also count twice, as `7` and
`7.0`, or swallow 90 other rows with a stray quote. [outcome-files.md](outcome-files.md) had called `1,5` a fault of the file. That
is right for a person who can fix the file, and a leak for a scheduler.

**Rule.** Readers never fail for a row. They report an `Anomaly` and go on, and one class decides whether that is an error. A seeded test
writes tables with arbitrary cells in seven formats and dialects, and requires that a table with a unit, less the table without it,
equals that unit alone, exactly. It found a bug in the new code at its third seed: rows after an oversized row in the last chunk were lost.

## Units

| Option for labels that differ in case or padding | Result |
| --- | --- |
| Keep the first spelling | Unsafe: which rows count then depends on row order, and on other units |
| Export all keys at the end, and look for duplicates after folding | Not built: serial, and proportional to the units |
| Hash the folded label, store the exact one, and look for equal hashes | Not built: 100,000 spellings of one label probe quadratically |
| Group by the folded label, and remember a hash of the first spelling | Chosen. A second spelling marks the unit, whose sums are zeroed before clipping. The key is also what a partition of the units needs |

`read_unit` is the definition, at about 4 µs a label. Native code folds ASCII, and other characters through a table that is built from
the definition, and passes the rest on. Two tests compare them, one for every character of up to three bytes. Folding takes 26 to 37 ms
of the reference site's 2 to 4 s under a profiler. Units written as `7.0` first took the slow path, 8.5 s for 2,000,000 rows where 0.1.0
took 0.8 s; one vectorised step made that 1.0 s.

Null markers are skipped in every format, because `astype(str)` puts them in Parquet too. The exception is a site that declares
`"exact"` for a format with real nulls: it needs some way to have a unit named `NA`.

## Quotes

pyarrow has no strict mode, and its escape character also applies outside quotes, unlike Spark's. Trying dialects on a file would let
one row choose how the others are read. So a native scan finds the rows that are well-formed under RFC 4180, pyarrow parses only those,
and any other line is read alone. This replaced the sentinel row and the second parse of a block.

Tab-separated files come with and without quoting. Reading a quoted span of complete lines as rows was a leak, which
[field-quoting.md](field-quoting.md) closes.

A review found that lines such as `x<TAB>a"<TAB>"b` chain into one row that never ends, so that each was scanned to the end of the
file: 0.9 s for 10,000 and 3.9 s for 20,000. The scan now stops at the first excess field.

## One JSON Lines decoder

Seconds on 1 / 4 threads, on a busy machine. Each pair of lines is from one run.

| Decoder | 200,000 rows with 64 values | 1,000,000 rows with 1 value |
| --- | --- | --- |
| 0.1.0: msgspec, the standard library for what it rejects, and pyarrow on spare threads | 3.1 / 1.5 | 4.6 / 1.5 |
| msgspec alone, with values left as text for the workers (commit 27e2426 has its first form) | 4.0 / 4.0 | 5.8 / 7.4 |
| 0.1.0, median of 3 | 2.2 / 1.2 | 3.0 / 1.4 |
| A native scanner, median of 3 | 2.1 / 1.0 | 1.3 / 0.7 |

The guess that workers would overlap with msgspec was wrong: each of their pyarrow calls waits for the GIL. Decoding to a Struct saved
only 30% of msgspec's time. msgspec also needed a rewrite of `NaN` and unpaired surrogates, and its depth limit is Python's recursion
limit, so it varied with the caller's stack. The scanner only checks the grammar and finds cells, and a test compares it with the
standard library on 20,000 mutated lines. With blocks of 1 MiB it took 2.5 and 1.8 s on four threads, and with 4 MiB 1.2 and 0.8 s.

## Dictionaries of units

CPU seconds for 200,000 / 2,000,000 distinct units.

| Input | 0.1.0 | Now | Cause |
| --- | --- | --- | --- |
| Arrow file, batches of 2,000 rows | 0.2 / 15.7 | 0.17 / 1.0 | The shared dictionary was copied and validated for each batch |
| Parquet written from a dictionary column | 0.09 / 2.5 | 0.18 / 2.0 | pyarrow rebuilds the dictionary for each batch, so the column is now one batch |
| Arrow stream with 200 dictionary deltas | 0.09 / 4.1 | 0.17 / 1.83 | pyarrow concatenated the dictionary for each batch. The deltas now reach it before the first batch |

## Delta encodings

pyarrow cannot return a delta-encoded page as a dictionary, and asking for a column chunk's encodings aborts the process on a damaged
file. Labels are therefore read as dictionaries until that fails, and then plainly from the same row.
