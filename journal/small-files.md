# Many small files, and text

**Problem.** An agent publishes a file for each call. 200,000 reference rows in 2,000 parts took 4.4 s after `write_rows` and 2.8 s after
`write_table`, against 0.38 s from one Parquet file. The target was twice the single file. Figures here are from a busy machine;
[performance.md](../docs/performance.md#what-an-agent-writes) has the final ones.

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

**The target is missed.** pyarrow needs about 0.3 ms to open and decode a Parquet part of 100 rows. For 20,000 parts that is 1.5 s on four
perfectly used cores, before listing and summing, which is the whole allowance. JSON parts are 3 GB of text, five times the Parquet file.

Two ways remain, and neither was built. A binary format for `write_rows` would need pyarrow in the agent, or a format that 0.1.0 cannot read.
Its column types would also be inferred from a part's rows, so one unit could change how the others are read. Worker processes would avoid the
GIL, for at most about 2.5 times on four cores.
