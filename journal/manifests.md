# A day is a manifest

**Problem.** About a dozen open bugs had one cause: the releaser inferred which files belong to a day, and whether they were whole. The manual's own
`release outcomes/ --window DAY` released every day as one. Each earlier fix had added a guess, such as whether a checksum list describes an exporter's inputs,
and the next round found a day that the guess got wrong.

**Decision.** The producer records each file's size and SHA-256 in the marker. One check (`sources/manifests.py`) compares a directory's files with its marker
and with any other producer's list. `sources/scopes.py` finds those directories, so a day, its partitions, its files and links to them get the same check.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| The marker's format | Version 1 with new fields. A releaser of 0.4.0 verifies the digests too | A new version, which would stop a releaser whose agent upgrades first |
| A file that a manifest lacks | Left out with a warning. `outcomes seal` records what it excluded, so those raise none | Silence hides late rows. A warning for each excluded file would alert every night |
| A file that a bare or foreign list lacks | Refused | Leaving it out: such a list can be stale, and a release cannot be repeated |
| An empty marker beside `_committed_N` or `_metadata` | Held back | Taking the list as completion: it describes one write, and another may follow |
| Sealing again | Accepts changes with a warning, but refuses a missing file | A `--force` option, which every pipeline that retries would always pass |
| Another day's directory | Refused, unless every argument names it, which gives a warning | Refusing that too was built first. It broke 17 scripts that follow the manual, and any export that is named for the day of its run |
| A date in a partition | A day, unless it is inside the window's directory or a manifest | A list of keys such as `dt`, which misses `event_date` |
| Named objects | Their directory is listed, at one request for each 1,000 keys | Probing fixed names, which cannot find `_committed_N` |

**Removed.** The guesses about converted files, lists of inputs and the shell's working directory; the unit counts and run labels that decided whether copies hold a day back,
with their second reading of the files; the name pattern for Hive's original files; the directory lock that excluded agents of 0.3.0; and the writing of a padded
marker for 0.2.0. No stored state was removed.

## Cost

SHA-256 runs at 1.6 GB/s on one core. Small files and objects are hashed from the bytes that their reader fetches (`RunningDigest`). Large local files are hashed on up to
8 other threads meanwhile, and share the page cache with their readers. `OutcomeWriter` stores each object's digest in its metadata, so completing a day downloads no large part.

Medians of three runs in seconds, with their ranges, on 4 cores of a 32-core machine with a load of about 20. Differences under 30% are noise.

Two million rows on tmpfs, with the versions alternating. Each completes the day itself, so that of 0.4.0 has no digests. The totals were identical.

| Day | `mark_complete`, 0.4.0 | Now | Reading, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| 20,000 parts, 157 MB | 0.36 | 1.17 | 1.53 (1.34-1.73) | 2.38 (2.26-2.68) |
| 2,000 parts, 508 MB | 0.03 | 0.63 | 0.79 (0.72-0.94) | 0.92 (0.88-0.98) |
| 4 parts, 992 MB | 0.00 | 0.34 | 1.74 (1.68-1.88) | 2.57 (2.26-2.58) |
| 200 Parquet files, 625 MB | 0.00 | 0.18 | 1.48 (1.07-1.50) | 1.33 (1.25-1.66) |

`benchmarks.store_read --rows 500000`, before and after `outcomes seal`. On a sealed day, 0.4.0 verifies in a separate pass, so that column shows what hashing the reader's bytes gains.

| Day | 0.4.0, no manifest | 0.4.0, sealed | Now, sealed |
| --- | --- | --- | --- |
| 5,000 parts | 3.89 (2.51-4.23), 435 MB | 8.19 (7.36-8.79), 872 MB | 3.59 (3.43-3.75), 436 MB |
| 50 Parquet files | 0.97 (0.91-1.15), 176 MB | 2.14 (1.91-2.23), 485 MB | 1.56 (1.46-1.71), 352 MB |
| 1 Parquet file | 1.78 (1.66-2.24), 142 MB | 2.12 (1.89-2.56), 416 MB | 2.26 (2.01-2.79), 416 MB |

A digest needs the columns that the plan does not read. A Parquet object of over 8 MiB, or of over 1 MiB with several row groups, is fetched again after its columns,
because row groups and columns are read side by side, and SHA-256 needs the bytes in order. A local day that exceeds the page cache can be read from disk twice; that was not measured.

## Independent test

A tester (a model) that wrote none of this used the commands and the Python API on a local cluster, with local files and MinIO.

| Bug | Fix |
| --- | --- |
| `outcomes seal` beside a running `OutcomeWriter` left out a confirmed part in 65 of 150 local runs | It creates the pending marker before its last listing. Then 0 of 150, and 0 of 40 in MinIO. It costs one more listing |
| A directory of links to two days was one day, although `DIRECTORY/*` was refused | A link is judged like an argument |
| A directory of separately sealed days with names such as `export_2027-02-09` was one day | Each sealed directory is a day |
| pyarrow's partitions of a timestamp column, `dt=2027-02-09%2000%3A00%3A00.000000`, were one day | Midnight is its date, as in a unit's text |
| An Arrow column of 2-D tensors was summed in the main table, and skipped in a named one | Both read it in row-major order |
| A named table confirmed a matrix, as an array or as nested lists | It is refused |
| A misspelled table's files were neither read nor listed | They are listed as ignored, and the empty table's warning names it |
| With a space after each comma, repeated rows counted again beside another export | Spaces around an ID are ignored, as around labels and values |
| `--files-from` refused `sub\b.csv` | It is `sub/b.csv`, unless a file has the literal name |

**No bug found.** The quick start and `examples/agent.py`. About 40 forms of arguments. Lists with a byte-order mark, CRLF or UTF-16. 48 other variants of a CSV file beside Parquet.
Seven days under `releaser serve`, locally and in MinIO, with tables, unusable gradients, conflicting IDs, copies and an empty marker. Nothing exited with code 70.
250 random days repeated rows across eight forms of files and cells. Each mismatch that was examined, among 22 of 750 readings, was a vector of the wrong length given once as a mapping
and once flat: those rows conflict, so a count has both.

**Left as it is.**

- A struct beside pandas' or DuckDB's CSV of it counts twice under `releaser serve`, with an alert; `release` refuses, and with `unit_pattern` it counts once. Each file alone
  must count 1, since composite keys and labels in braces are both valid, and no file may change how another is read. Recognizing notations [was tried](bugs/struct_unit_splits_beside_partition.md).
- The main table stores nested lists. Refusing them would let one unit's unread cell, such as two bounding boxes, fail a part. If a query has no other value, `release` refuses and names the remedy.
- A misspelled `table_name` still spends that day's budget on noise: the day equals one without gradients, from an agent that also writes a table for a later plan.
- Gradient rows without the `row_id_column` are refused by `release`. Under `releaser serve`, those of `write_rows` count with an alert, and a Parquet file holds its day back.
- Unsealed days that are named otherwise, such as `2027-02-09.csv` or `2027-02-09T03/`, are summed.
- 20 million narrow rows (`benchmarks.duplicate_rows --rows 20000000 --dimension 1`) peaked at 1,030 to 1,076 MiB under 1,024. A queued row stated 68 bytes and took 86. It now counts its key's offset and its spelling's hash too.
  The peak itself varies too much for a test, and that was only one cause: counting 24 more bytes gave 1,034 to 1,084 MiB, and 100 more gave 981.
