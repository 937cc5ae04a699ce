# The rules of the outcome reader

The complete rules at 0.5.0, including the corner cases and internal costs that `docs/outcome-files.md` leaves to the error messages. [outcome-files](outcome-files.md) has their reasons.

Under `"escaped"` and `"none"`, a file with a quoted header follows RFC 4180.

Values in CSV have the `decimal_mark`, `"."` or `","`. Without that setting they have a point, or in a file with semicolons a comma that
cannot separate thousands: `1,5`, but not `1,500`. Grouped digits are read where the cell is unambiguous: `1,234.5` and `1,234,567`, or `1.234,5` with
`decimal_mark = ","`, but not `1,234`. The elements of a vector always have a point.

| Cell | How it is read |
| --- | --- |
| Unit | As text. A null unit skips the row. The empty string is a unit; in CSV it is `""`, and an empty cell is null |
| Column name, label | Letter case, surrounding spaces and the composition of accents are ignored. The labels `1` and `"1"` match `1`, `"1"`, `1.0` and `1e+00`; `true` matches `true`, `"TRUE"` and `"t"`, and also 1 unless the same list has 1; likewise `false` and 0. A float, a decimal, a JSON number or a text such as `5.0E-1`, `5e-01` or, below 0.000001, `5e-7` matches a label of its value, as 0.5 does `"0.50"`; another fraction in text, and so in CSV, must have the label's digits, apart from a leading zero: `.0001` matches `"0.0001"`. An unlisted cell that is a JSON string, with its quotes, matches the label of its content. The labels of other queries do not affect a match |
| Value | Any integer, float, decimal or boolean type, or text such as `-1.5e3` or `np.float64(0.5)`. Vectors are lists of any Arrow layout, or tensors in the row-major order of their logical shape |

### The text of a string unit

| Cell | Its text |
| --- | --- |
| An integer: `7`, `7.0`, `"7.00"`, `7e+00`, in any type | `7`. The labels `007` and `7e0` are other units |
| Another number | Its digits, without an exponent, and `0.5` for `.5`. A decimal keeps its scale, as in `7.50` |
| Bytes | Their UTF-8 text, or else `\xff41` as in PostgreSQL, which DuckDB's `\xFFA` and pandas' `b'\xffA'` equal. 16 bytes that are no text are a UUID |
| A timestamp, typed or as text such as `2027-02-10T02:02:03.250+01` | `2027-02-10 01:02:03.25`, without trailing zeros. A time zone is converted to UTC and omitted. Midnight is its date |
| A UUID, date or time | As Python's `str` writes it. A time's fraction has no trailing zeros |
| A value of Parquet's or Arrow's JSON type | As in JSON Lines, so a string has no quotes |
| An object, struct, map or list | Canonical JSON: sorted keys, no spaces, no null members, and each scalar as a string |

These values have no single text, also inside a nested unit, and are a `varying_text_unit`:

- a duration, an interval, or a geometry that a Parquet file declares. `write_rows` stores a `timedelta` as text, which counts;
- a VARIANT (a struct of binary `metadata` with `value` or `typed_value`), or DuckDB's union or tuple (a struct whose first member is unnamed or `element1`);
- a fractional float32 that six digits do not state exactly, such as 0.7, or a float16 that three do not;
- `7,000` in a file with semicolons and no `decimal_mark`, since it may be 7 or 7000.

### Similar labels

Labels such as `C-17`, `c-17` and `" c-17"`, or `1.1`, `1.10` and `1,1`, may name one unit or several. They differ only in letter case, surrounding
spaces, Unicode composition, or the mark or trailing zeros of a fraction. A float has no scale, so the float 7.5 and the text `7.50` are such a pair.
So are `7` and `7,0` in a file without a decimal comma, and a text and the escapes of its bytes, such as `é` and `\xc3a9`.
So are `0.0000001` and `1E-7`, an object or array and its JSON text, and a text with and without enclosing double quotes, which DuckDB's CSV keeps for its JSON type.
Unless `unit_matching` is `"exact"`, such JSON text is parsed. An array of 16,000 or more digits takes 50 to 60 ms for each distinct label of a batch, which is a known issue.

| `unit_matching` in `releaser.toml` | Result |
| --- | --- |
| Absent | The labels are ambiguous, if both occur in rows that some query matches |
| `"normalized"` | The labels are one unit |
| `"exact"` | The labels are different units. Outside CSV, `NA`, `Total` and the like are then units too |

## Copies

A day that was exported twice has a wrong total, but keeps its privacy bound. With a `row_id_column`, its rows count once.
Without one, `release` refuses these forms, and `releaser serve` reads every file and alerts. `outcomes seal` refuses them unless it has `--files-from`.

- Names that mark a copy: `a.csv.gz`, `a.parquet`, `a (1).csv` or `a copy.csv` beside `a.csv`.
- Files with rows and the same bytes, except unnamed `OutcomeWriter` parts of under 10 rows.
- Uncompressed text files of 100 or more rows with the same lines, in any order.

Files in different partitions are no copies, unless the plan does not read the partition, and it names a run of the exporter:
`attempt`, `try`, `retry`, `run`, `rerun`, `job`, `execution`, `export`, `load` or `snapshot`, also as in `dag_run_id` or `exported_at`.
They must also have 100 or more rows, or else every file must have a copy, with that many rows in all.

## Files and directories

An argument is a file, a directory, a `file:///` URL or a URL in an object store. Totals describe exactly the files
that were listed: if one is replaced, modified or removed before its last reading, the command exits with code 2 (`FileChangedError`).
A file's version is its ETag, or its size, modification time and change time, with its inode on a block device. In a URL, write `#` as `%23`, and a path's `?` as `%3F`.

Directories are read recursively, symbolic links are followed, and formats may be mixed. Every file is read once, listed
as ignored, or refused with exit code 2.

| File in a directory | Result |
| --- | --- |
| A known suffix, or Parquet or an Arrow file without any suffix | Read |
| Under `key=value/` (a Hive partition) | Read. The value supplies that column where the file lacks it. It ends at the first `/`, so the writer must percent-encode that character. fastparquet does not |
| Markers: `_SUCCESS`, `_common_metadata`, Athena's `*.csv.metadata`, `*_$folder$`, an empty Azure blob with `hdi_isfolder`, `.keep`, `.gitkeep`, `README`, `README.md`, `README.txt`, `.DS_Store`, `._*`, `Thumbs.db`, `desktop.ini`, and a part that `OutcomeWriter` never published | Ignored |
| Lists and checksums | Applied, and ignored as outcomes |
| A second link to a file, or a file that is named twice | Read once |
| Any other name that starts with `.` or `_`, or is temporary (`.tmp`, `.part`), and files under such a directory | Refused. To read it, name it as an argument or in `--files-from` |
| An unknown suffix, a broken link, a directory that links reach by more than 64 paths, a pipe, or a compressed file of 0 bytes | Refused |

The output lists the ignored files, and its JSON has them in `diagnostics.ignored_files`.

### Which day a file belongs to

If the only argument holds nothing but `YYYY-MM-DD` directories, `release` reads that of `--window`. Otherwise it refuses any file in a directory that is
named for another day, as in `2027-02-09`, `20270209`, `2027/02/09`, `dt=2027-02-09`, `dt=2027-02-09 00:00:00` or `year=2027/month=2/day=9`. A partition such as `due=2027-05-01` inside the window's directory or
a manifest is no other day. If every argument is, or is inside, one such directory, it is released with a warning, because an export may be named for the day on which it ran.

A symbolic link belongs to its target's day, unless a directory's name or a manifest above the link states one. A directory that holds several sealed directories is refused,
unless their paths name the day. A date in a file's name means nothing.

### Named tables

A query with `table = "gradients"` reads the files under `_tables/gradients/` in the day. A query without `table` reads the main table, which is every file outside `_tables/`.

```text
2027-02-10/
    _SUCCESS
    outcomes.parquet
    _tables/gradients/part-0.parquet
```

`OutcomeWriter` writes this layout. Any other producer may use any format, and then seals the whole day once. It writes a query's `tensors` as one
flat list, in the order of their sorted names, each in row-major order.

Each table needs the unit column, any `row_id_column`, and its own queries' columns. The register and the unit options apply to every table.
A table that no query reads is listed in `diagnostics.ignored_tables`, and its files as ignored.

| Arguments | A table that has no file |
| --- | --- |
| A day with a marker | Is empty. Its queries release noise, with a warning if the day has other files |
| Other files, outside `_tables/`, if the plan has only that table | Is those files |
| Such files named one by one, if `--query` selects only that table's queries | Is those files |
| Anything else | Is refused |

### Named files

Files that you name need no manifest. But a file or subdirectory of a day is checked like the whole day: against the marker and lists beside it, those above its
`key=value` directories, and those up to the nearest marker. The target of a symbolic link is checked in its own directory too, unless a marker lists the link.
A list that the credentials cannot read is skipped.

An unlisted file is refused. Arguments that lack a listed file, or that lie beside a `_temporary` directory with uncommitted files, need `--allow-partial`.

### Lists of other producers

A day that is not sealed must agree with each list in it. `outcomes seal` checks them once, and `--files-from` replaces all but the checksums of single files.

| List | Producer | Check |
| --- | --- | --- |
| `_committed_N`, `_started_N` | Databricks | The job's files are exactly the committed ones |
| `_metadata` | Dask, pyarrow, fastparquet | The Parquet files with rows are exactly the listed ones |
| `manifest`, after any prefix | Redshift's `UNLOAD` | The files are exactly the listed ones, with their sizes |
| `QUERY_ID-manifest.csv` | Athena | The files are exactly the listed ones |
| `.NAME.crc`, `NAME.sha256` | Hadoop, any tool | The file matches |
| `SHA256SUMS`, `checksums.sha256` | `sha256sum` and the like | Each listed outcome file exists and matches. The paths may all start with another directory |
| Any other `*.sha256` | | The same, if it has the path of one of the day's files: relative to the list, absolute, or from a directory above |

MD5, SHA-1 and SHA-512 work like SHA-256. A digest may be hexadecimal, base64 or binary, and text UTF-8 or UTF-16. A file without an unambiguous digest
states nothing. The lists in a directory named `checksums` describe its parent.

## Memory

The releaser stays within `memory_limit_mib`, 1 GiB by default, of which about half holds sums, or a third with an object store. For each distinct `where` clause that a
unit matches, it needs 8 bytes per summed value, except in wide vectors, and 4 per histogram bin; a histogram of more than 64 bins takes about 150 bytes per
bin that the unit uses. If the sums do not fit, the files are read again for each further partition of the units. Totals and counts
are identical, and nothing goes to disk. 200,000 units with a vector of 2,048 values have 3.3 GB of sums, and so take 5 to 7 passes.
One unit's sums add at most one pass, so a day that is below the `ReadingSlow` alert keeps its send time. Hundreds of MB of one unit's cells in an Arrow
dictionary, a view column or a Parquet page can about double the passes, which is a known issue.

With `row_id_column`, each distinct row has keys of 43 to 64 bytes. A day of 0.3 to 2.3 million rows takes 96 MiB. If they and the sums do not fit together, or the sums exceed
72% of their share, earlier passes find the repeated rows. So 2 million rows with 260 MiB of sums take one pass locally, and two from an object store unless the limit is raised to 1280.

These come out of the sums' share, which is never less than a quarter of the limit:

| Use | Size |
| --- | --- |
| A register | 16 bytes for each label, and 32 while it loads |
| The listing | 2 KiB for each file, and a few KiB for each Parquet row group |
| An Arrow dictionary or view column of the plan, and a record batch in an object store | Its decoded size, and that of the previous one |
| Large Parquet pages, as DuckDB and fastparquet write them | A page of each column of the plan, both compressed and not. Fewer row groups are then read at once, which is slower |

A Parquet page or cell, an Arrow dictionary or view column, and a record batch in an object store are each decoded whole. If its headers show that one cannot
fit the limit, the file is refused with the size that it needs, and `releaser serve` holds back only that day. At the default, that takes a Parquet cell of about
40 million values or 130 MB of text.

These need memory beyond the limit:

- a day of narrow Parquet rows whose sums take several passes, without `row_id_column`: up to 15% more, as measured with 20 million rows;
- with `row_id_column`, more than about 40 million distinct rows under a limit of 512, or 100 million at the default;
- uses in the table that leave the sums less than their quarter, such as 300,000 files under a limit of 512;
- a long text that many rows repeat in a Parquet column with a delta encoding: about twice its size for each of up to 32,768 rows;
- a huge Parquet cell that the footer does not show, because the other cells of its row group are as much shorter. In a local file, that takes
  vectors whose missing values cancel its excess almost exactly. In an object store, later pages are examined only for an excess of 64 MiB.

### Wide vectors

A vector of 4,096 or more values is summed one unit at a time, with identical results. The releaser first reads only the units, and then clips each unit at its last row.
A unit takes about 100 bytes, and a thread up to 24 bytes a value. Fewer threads are used if those would not fit.

Cells are read once, wherever a unit's rows are, in `OutcomeWriter`'s parts of a named table, and in local Parquet and Arrow lists of floats without null elements.
The exceptions are Arrow buffers that compression shrinks throughout, and compressed Parquet pages of many cells. In other files, a unit holds 8 bytes a value from its first row to its last,
so keep its rows together. The cells of units that do not fit are read again:

| Format | What is read again |
| --- | --- |
| Parquet lists of floats | The pages that hold each cell |
| Uncompressed Arrow, CSV or JSON Lines | Each cell |
| Anything else | The record batch, row group or file, once for each group of units that fits |

The pass over the units scans a text file whole, and downloads a text or Arrow file whole. A row of text holds about a million values at most.

## Object stores

Without credentials in the URL, the releaser uses the cloud's usual ones. `releaser serve` loads them again for each attempt.

| Store | Credentials |
| --- | --- |
| S3 | `AWS_ACCESS_KEY_ID`, a profile, a web identity, or the role of the container or instance |
| Google Cloud Storage | `GOOGLE_APPLICATION_CREDENTIALS`, the default credentials of `gcloud`, or the instance's service account |
| Azure Blob Storage | `AZURE_STORAGE_ACCOUNT_KEY`, a workload identity, `AZURE_CLIENT_SECRET`, `az login`, or a managed identity |

An S3 URL with neither `region` nor an endpoint, which `AWS_ENDPOINT_URL` can also give, first asks AWS for the bucket's region.

The releaser fetches ahead of its decoders, into a twelfth of `memory_limit_mib` and on up to 128 connections. An object of up to 1 MiB takes one
request. A larger one is read in parallel ranges, and from Parquet only the plan's columns are. A digest is computed from the same download. Only a Parquet file
of over 8 MiB, or of over 1 MiB with several row groups, is fetched again for it. An overdue request is repeated on another
connection, and a 503 is retried with backoff for `retry_limit_seconds`. A download has no total timeout. It is repeated if no byte arrives
for 15 s, or for half of `retry_limit_seconds` if that is longer. An upload is repeated after 10 s and 4 s for each MiB, and needs 8 KiB/s. A network file system or a cold disk is read ahead in the same way, if a few probes each
take over 0.25 ms. Each memory pass downloads the day again.

An S3 listing is continued from its last key with `start-after`. In a store without that parameter, only a manifest reveals a truncated listing, and a
directory with a multiple of 1,000 keys and no manifest is refused. Add an empty `.keep` to it.
A key with an ASCII control character, such as a tab in a partition value that is not percent-encoded, cannot be read, and holds its day back. So does a key with `//`, or with a segment `.` or `..`.
MinIO lists U+FFFE and U+FFFF as U+FFFD. Finding the exact key of such a partition adds about four requests to each listing for each of those characters.
