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

A consumed pyarrow stream looks like an empty table, so a stream without rows is refused. A partly consumed one cannot be detected.
The first version took a Series of paths for a table, because it also exports a stream.
