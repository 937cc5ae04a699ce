# Importing a day from a table

**Problem.** Each customer with a Delta Lake, Iceberg or PostgreSQL table had to write an exporter.

| Choice | Rejected | Why |
| --- | --- | --- |
| One Parquet file with a fixed name, published like a part and then sealed | Numbered parts | A rerun with fewer parts would leave rows of an earlier snapshot |
| Delta's `scan()`, with one partition | `file_uris()` | That ignores deletion vectors |
| pyiceberg plans and maps columns, and pyarrow decodes by the batch | Its batch reader | It holds whole files. The cost is three private functions, so the extra has an upper bound |
| `LOCK TABLE`, then a repeatable-read snapshot | Repeatable read alone | A snapshot from before a `TRUNCATE` sees no rows. Where `LOCK TABLE` is not permitted, a query takes the lock, and one read-committed statement reads the day |
| Casts that the catalog's types decide | ADBC's own mapping | It gave money in cents, and `inet` and arrays of enums as wire bytes |
| A fixed list of causes | Redacting the library's message | libpq quoted a password with a bad escape, and the server quoted a cell |

## Measurements

20 million rows of `benchmarks.table_import`, with vectors of 4 values. Each figure is one run, on four cores of a loaded machine, two sources at a time. So the times are rough.

| Source | Import | Its peak | Library's read and write | Its peak |
| --- | --- | --- | --- | --- |
| Delta Lake | 11.7 s | 433 MiB | 15.6 s | 512 MiB |
| Iceberg | 14.2 s | 350 MiB | 16.4 s | 3,445 MiB |
| PostgreSQL | 40.7 s | 269 MiB | 45.5 s | 278 MiB |

Each import gave the totals of the generated rows, bit for bit.

## What failed

- deltalake ignores obstore's option `endpoint_url_s3`, and so addressed AWS instead of the URL's endpoint. The import renames it.
- `inet::text` appends `/32`, which changed a label.
- The file of Delta's parallel scan gave other totals in the four sums of a float column. Its row count and DuckDB's sum of row hashes were those of the generated rows.
  The probable cause is the order in which a unit's floats are added. The size of the difference was not measured. The benchmark checks only the row count of the peer's file.
- The check of letter case read one footer at a time. With 300 files and 30 ms for each request, it took an import from about 23 s to 41.7 s. With concurrent reads it takes 22.8 s, in one run each. The scan itself still reads one file at a time, which fixes the order of rows.
