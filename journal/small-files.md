# Many small files, and text

**Problem.** An agent publishes a file for each call. 200,000 reference rows in 2,000 parts took 4.4 s after `write_rows` and 2.8 s after
`write_table`, against 0.38 s from one Parquet file. The target was twice the single file. Figures here are from a busy machine;
[performance.md](earlier-figures.md#what-an-agent-writes) has the final ones.

| Change | Gain | Kept |
| --- | --- | --- |
| Concatenate up to 4 MiB of small files, and encode them as one batch | With the next two rows, 1.4 ms to 0.37 ms for each Parquet part, on one thread | Yes |
| Resolve symbolic links once for each directory, not for each file | Not timed alone. Listing now takes about 45 µs a file under a profiler | Yes |
| Compare files for equality only if their first units are equal | Not timed alone. Parts have similar sizes, so most were opened again | Yes |
| Four threads for Parquet parts of 42 KiB | 2.5 s against 1.85 s on one, for 5,000 parts: each pyarrow call waits for the GIL | No |
| `pyarrow.dataset`, which holds no GIL | 0.48 ms a part on four threads, and 1.5 ms of CPU, against 0.34 ms on one without it | No |
| Write parts without dictionaries, statistics and compression | 0.34 to 0.30 ms a part to decode | No: too little for the loss of compression |
| Parse plain vectors natively, in place of pyarrow's trim, split and cast | 23 ns a value; the whole read was 175 ns a value before, and 135 after | Yes |
| Count lines and copy cells without the GIL | 2.6 s to 2.3 s for 500,000 JSON rows on four threads | Yes |

A run of small files that has any fault is read again file by file, so messages and causes are those of the ordinary readers. The native
parser rounds correctly by exact integer arithmetic, so a cell has one value whichever parser reads its batch.

Seconds on 1 / 4 threads, by file size, which set the thresholds for threads:

| Format | | | |
| --- | --- | --- | --- |
| Parquet | 81 KiB: 0.53 / 0.41 | 202 KiB: 0.28 / 0.29 | 825 KiB: 0.18 / 0.21 |
| Arrow | 69 KiB: 0.78 / 1.66 | 169 KiB: 0.44 / 0.53 | 673 KiB: 0.25 / 0.28 |
| JSON Lines | 31 KiB: 0.75 / 1.36 | 77 KiB: 0.51 / 0.53 | 310 KiB: 0.33 / 0.29 |
| CSV | 27 KiB: 1.53 / 1.71 | 68 KiB: 0.88 / 0.86 | 274 KiB: 0.46 / 0.24 |

**These formats miss the target,** at 10.1 s and 19.9 s against 1.5 s. pyarrow needs about 0.3 ms to open and decode a Parquet part of 100 rows. For 20,000 parts that is 1.5 s on four
perfectly used cores, before listing and summing, which is the whole allowance. JSON parts are 3 GB of text, five times the Parquet file.

## Formats of the writer's own

The writer may choose its format, so it now writes [frames](../docs/outcome-files.md#parts) that the reader takes 16 MiB at a time: one native call
reads the files, one `zlib.crc32` verifies them all, and one `take` joins their pieces. The CRC starts from its own residue, so a valid frame
returns it to that state. Without that, each file would release and wait for the GIL.

| Option | Result |
| --- | --- |
| Tables as Arrow streams, joined where their schema messages have equal bytes | Kept. 6.5 µs to decode a part, against 300 for Parquet; 19 µs to encode, against 585 |
| Plain `.arrows` files, which 0.1.0 reads | No checksum, which the Parquet parts had |
| Parquet for large tables only | One unit's rows would choose the format, and so the type conversions, of the others |
| Rows as typed columns | Types would be inferred from rows, and the agent would need pyarrow |
| Rows as JSON Lines with the vectors moved out as float64 | Kept. The same scanner reads every cell. A column that is also a label or a scalar gets its text back |
| Moving vectors out in Python | The agent's CPU rose by up to half for short vectors. Natively, 100 rows take 58, 96 and 120 µs with 0, 8 and 64 values, against 73, 103 and 339 for JSON Lines |
| Runs of 4, 8 and 16 MiB | Row parts: 3.5, 3.1 and 2.5 s |
| Compare a JSON key with the previous row's before hashing it | Kept. The scan of a row takes 450-700 ns, against 800-830 |
| Listing: check each directory name once, and avoid `posixpath` and a context manager for each file | Kept. 0.5-0.8 s to 0.3-0.5 s. One `stat` for each file remains, because links and pipes must be found |
| Compare files for equality only if their last units are equal too | Kept. Table parts often have equal sizes, and 3,906 of 20,000 were opened again |
| Replace an old part by publishing the new one and unlinking the old | Not atomic. A name keeps its format instead |

One wrong guess: the first reader resolved references with NumPy, which the command blocks to start faster. Every unit test passed, and the
benchmark failed.

Rooflines, from a profile on one thread: `stat` 0.1 s, reading 0.27 s (rows: 0.37), CRC 0.22 s (0.48), summing 0.65 s, and 0.9 s to scan rows.
On four cores, after 0.25 s of start-up and gate, that is 0.6 s and 0.9 s. Beyond it, tables spend 0.4 s each on decoding with validation, on
joining the streams and on concatenating columns. Rows spend about 1 s converting text cells. The listing is serial.

## Against 0.1.0

The whole command on 4 cores, alternately, at a load average of 12 to 40. Median (range) of 3, in seconds. Differences under 20% are ties.

| Input | 0.1.0 | Now |
| --- | --- | --- |
| The reference site | 2.75 (2.68-2.79) | 2.92 (2.75-3.18); Polars 6.5, DuckDB 8.2 |
| The same through `release_outcomes` | 0.84 (0.78-0.90) | 0.94 (0.91-1.14) |
| 1,000 rows | 0.66 (0.54-0.72) | 0.50 (0.48-0.58) |
| The same through `release_outcomes` | 0.10 (0.09-0.11) | 0.14 (0.10-0.15) |
| Binary units | 1.49 (1.39-1.65) | 1.70 (1.48-1.74) |
| One row for each unit | 2.76 (2.45-2.76), 1,851 MiB | 4.59 (4.09-6.19), 1,018 MiB |
| 500,000 rows of CSV | 5.03 (4.38-5.06) | 2.79 (2.17-2.82) |
| 500,000 rows of JSON Lines | 5.14 (4.71-5.74) | 2.70 (2.69-3.29) |

On the reference site, folding labels and validating dictionaries add about 40 ms of CPU. A read-ahead of 85 MiB in place of 192 cost nothing
(0.86 s against 0.92 s). Random binary labels went to Python if a prefix looked like irregular UTF-8; the native code now checks the whole
label first, and 1,000,000 rows take 0.30 s of CPU, against 0.21 s in 0.1.0. The worst gap was a column of type UUID, formatted row by row:
6 s for 1,000,000 rows, and 0.23 s with one call of `hex` for each batch.
