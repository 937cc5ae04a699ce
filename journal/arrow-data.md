# Tables in the Python API

A table that is passed to `release` or `compute_totals` must give the result of the same data in a file. The reader makes several passes for wide vectors,
and `release` reads again if the plan changes, but a stream can be consumed only once.

The stream is therefore copied once to Arrow IPC in memory, and the Arrow file reader reads that. The cost is one copy of every column, outside
`memory_limit_mib`. Two options were rejected without being built. A temporary file puts raw rows on a disk. Encoding the batches directly saves the copy,
but needs a second implementation of the row size limit and of pandas' range indexes.

Seconds for `compute_totals`, with vectors of 4 values and 10 rows a unit. Each is one run on three loaded cores, and all totals were equal.

| Rows | Parquet file | pyarrow table | pyarrow stream | pandas | Polars | DuckDB |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 0.010 | 0.005 | 0.005 | 0.013 | 0.006 | 0.013 |
| 2,000,000 | 0.75 | 0.57 | 0.51 | 1.13 | 0.43 | 0.78 |

The first version took a Series of paths for a table, because it also exports a stream.

## One meaning on every path

**Problem.** Testers found 14 ways in which one table gave different totals on different paths. `tests/unit/releaser/test_table_paths.py` now writes the two halves of a seeded table through two of 22 paths
into one day, and compares the totals with NumPy. Against 0.5.0, 453 of its 800 seeds fail, 344 of them without a kind of argument that 0.5.0 lacked. It also found four that nobody had reported:
a pandas column of Arrow tensors lost its permutation, one of Arrow maps became pairs, a struct of tensors in the main table was confirmed and never read, and a retry with `map(...)` lost its rows.

**Rule.** `parts/table_input.py` and `sources/arrow_data.py` list the accepted containers, and `parts/arrow_types.py` the Arrow types. `encode_tensors` decides every vector cell's layout, for rows and Arrow alike,
and the reader of parts uses the writer's conversion for whatever stayed in the columns.

| Choice | Rejected |
| --- | --- |
| A stream is passed as a function that opens it | A stated row count, which a large query does not have in advance. Refusing streams, which doubles the memory of a large day |
| pandas and mappings stay rows | Converting all to Arrow: one cell would then decide a column's type, and PyTorch tensors have none |
| A float32 from 2^24 is marked in its JSON text, where 0.5.0 reads the same number | Refusing the write, although the column may be a value. Writing Arrow, which misses `write_rows` |
| Durations and inexact float32 fractions in rows stay units | Skipping them as typed files do, which would change correct totals |

The first reader conversion used NumPy and passed every unit test, but the commands block that import. The bug's script showed it, and a test now does.

Of 1,200 seeded days that 0.5.0 wrote, it reads 349 correctly, and this version gives the same payloads for all of them.
Writing 10,000 Arrow lists of 256 floats to a named table took 0.37 s against 0.23 s, as the best of three runs on a loaded machine.
