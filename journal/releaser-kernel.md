# A native kernel for the releaser

**Problem.** The reference site (2,000,000 rows, 40 queries) took 3.5 s on one core and 3.1 s on four, with a peak of
1.0 to 1.3 GiB. pyarrow decodes the file in 0.55 s. The rest was numpy: a dictionary lookup per distinct key in each
batch, and a gather, a sparse product and a scatter per vector query.

**Constraint.** A unit's float64 sum must not depend on other units, so its rows are added one at a time in file order.
That rules out per-thread partial sums, and even adding per-batch subtotals, because removing one unit moves the batch
boundaries. The scipy version met it by putting each unit's earlier sum first in the sparse product. It is
`src/egressgate/releaser/accumulator.py` at a4d63cb (added in eb60b5c, replaced in e849b95).

**Roofline, one core.** A process that only decodes in small batches takes 0.87 s. The sums need about 3.1 GB of memory
traffic (a 624-byte cell read and written per row, zeroed once and clipped once), which is 0.08 s at the measured
37 GB/s. The gate adds 0.04 s. That makes 1.0 s; docs/performance.md has the measured figures.

## First pass: what each change gained by itself

Rows marked "shared" were measured on a busy machine, so only large ratios mean much. The four-core rows are medians of
12 alternating runs on an idle one.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| scipy: batches of 240,000 rows instead of 15,000, and zero pages instead of `resize` (shared, wall time) | 9.7 s | 6.3 s | In the baseline |
| One fused C pass instead of scipy; whole command, one core | 3.5 s | 1.6 s | Yes |
| Prefetching each row's cell six rows ahead; adding rows only (shared) | 0.62 s | 0.35 s | Yes |
| Also prefetching each block's first cache lines, to overlap TLB misses (shared) | 0.35 s | 0.33 s | No: 1% of the command |
| Prefetch distances of 3 to 16, blocks of 64 to 1,024 rows, prefetching to L2 only (shared) | 0.35 s | 0.33-0.34 s | No |
| AVX2 or `-march=native` (shared) | 0.35 s | 0.35 s or more | No |
| Two shards on four cores, dividing units by hash; the pass only | 0.74 s | 0.70 s | Yes |
| Four shards instead of two | 0.70 s | 0.69 s | No: each shard hashes every key |
| Read-ahead of 64, 256 and 1,024 MiB in all; four cores | 0.74 s | 0.69 s, 0.64 s | 256 MiB; the largest peaked at 960 MiB |
| Batches of 2^21 values instead of 2^19; four cores | 0.80 s | 0.69 s | Yes |
| One arena for all filters' cells; 300,000 rows (shared) | 304 ms, 7,740 page faults | 241 ms, 1,476 | Yes |

### Wrong guesses in the first pass

- **That arithmetic mattered.** Half of the kernel's samples were on the prefetch instruction: it waits for memory, at
  about 170 ns a row, and wider vectors changed nothing. One hot unit, which stays in cache, saves 0.4 s.
- **That small files would gain from small batches**, by touching fewer fresh pages. From 1,024 to 29,000 rows there was
  no clear difference. The page faults came from eight arenas that each grew through small pages.
- **That decoding the whole table was the floor.** Streaming is faster than `read_table` (0.87 s against 1.08 s), since
  it reuses its buffers. The benchmark reports both.
- **That start-up was negligible.** It is 0.4 s: 0.12 s for pyarrow and numpy with the client, 0.13 s for typer, which
  imports pydantic to convert arguments, and 0.06 s for the gate and exit. On four cores that is 40% of the command.

## Second pass: decoding, start-up and all cores

**Problem.** The command took 1.56 s on one core and 1.16 s on four, and missed the targets against pyarrow, Polars and
PipelineDP. A profile gave about 40% to pyarrow's vector column, 35% to the kernel and 20% to start-up. JSON Lines used one
core.

**Method.** Whole runs varied twofold with the host's other tenants, even on an idle virtual machine. Variants of the kernel
and the reader were therefore run in one process, taking turns every 100,000 rows ("interleaved"). Small files were run as 30
processes for each variant, all at once, after 2 s of sleep ("cold"). "Idle" is `compute_totals` in a fresh process on an
idle machine, the median of 9 or 15.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| No numpy: the kernel reads Arrow's buffers, and the command stops pyarrow from importing it (share of import time) | 23% | 0 | Yes |
| Adding rows a filter and a query at a time, not a row at a time (interleaved, adding only) | 548 ms | 466 ms | Yes |
| Compiling the kernel also for AVX2 and AVX-512 (the same) | 597 ms | 548 ms | Yes |
| Prefetching the record of a key that is not in its first slot (the same) | 364 ms | 340 ms | Yes |
| Prefetching the next 8 rows' cells and vectors while adding these (the same) | 340 ms | 310 ms | Yes |
| Prefetching labels; non-temporal prefetches; cells aligned to cache lines; blocks of 256 to 1,024 rows; an inlined key comparison | | Within 6% | No |
| Clipping with prefetches, without a branch, or specialised for one value (interleaved) | 71 ms | 81-83 ms | No |
| Vectors decoded in chunks of 4,096 rows, not 29,000 (interleaved, decoding that column) | 425 ms | 359 ms | Yes, at 2^19 values |
| The same (idle, one core) | 1.29 s | 1.31 s | |
| Chunks of an eighth of a small row group; 3,000 and 6,000 rows (cold) | 7.4 ms, 9.4 ms | 6.0 ms, 8.0 ms | Yes |
| Mapping a small file instead of reading it (cold) | 8.6 ms | 8.1 ms | No: a file truncated meanwhile would raise SIGBUS |
| jemalloc or malloc for pyarrow, at 4,096 rows (interleaved) | 359 ms | 366 ms, 378 ms | No |
| Keys hashed once by the decoders, and four shards instead of two (idle, four cores; the shard count alone) | 0.63 s | 0.59 s | Yes |
| pyarrow's own threads for a row group's columns (idle, four cores, 320 MiB of read-ahead) | | 0.59 s, 1,010 MiB | No: a second reader on one thread is as fast, at 970 MiB |
| Read-ahead for the next row group of 128, 256 and 320 MiB (idle, four cores) | 0.61 s, 800 MiB | 0.59 s, 0.57 s; 960 MiB | 192 MiB |
| JSON vectors kept as text and parsed by pyarrow's cast; 125,000 rows (idle) | 1.44 s on one core | 1.33 s on four | No |
| JSON blocks given to pyarrow's reader, with the first row's types; 500,000 rows (shared) | 5.2 s on one core | 2.3 s on four | Yes |
| Reading a dictionary-encoded key column as a dictionary (decoding that column) | 0.13 s | 1.01 s | No |

### The rejected side: parsers of our own

No library avoids the levels. The vector column alone took 0.55 s with pyarrow, 0.48 s with Polars' streaming reader and
0.61 s with DuckDB; arrow-rs took 1.4 s for the file. Commit fef5982 has a page decoder that reads levels as runs and uses
values where they lie, and a C function that splits vector text. Commit bcb502d removes both.

| Idle | Libraries (bcb502d) | Own parsers (fef5982) |
| --- | --- | --- |
| Parquet, one core | 1.20 s | 0.91 s |
| Parquet, four cores | 0.59 s, 1,010 MiB | 0.50 s, 550 MiB |
| CSV, 125,000 rows, one core | 1.16 s | 0.92 s |

The decoder agreed with pyarrow on files from five writers, and would probably have met the remaining one-core targets. It
was rejected because the vendor's agent writes these files: it is a second parser of untrusted input, in C, in the process
that holds raw rows, and it needs detection and a fallback.

### Wrong guesses in the second pass

- **That pyarrow's metadata is safe to read.** `RowGroupMetaData.column` aborts the process if the chunk's metadata is damaged
  or encrypted. Setting every footer byte to every value found that; nothing calls it now.
- **That pyarrow could infer the types of unused JSON keys.** 20,000 rows that each have a new key took 36 s and 5 GiB.
  Every key now has a stated type, and any other key sends the block to msgspec.
- **That 170 ns a row was the memory's limit.** A bare loop that prefetches and updates 640-byte cells at random takes 35 ns.
  The kernel also reads the row, a slot and a record, and reached about 140 ns.
- **That fresh memory is cheap.** If the host has taken free pages back, zeroing them is up to 30% of a run. A first release
  of a small file then takes 40 to 100 ms instead of 17, because pyarrow's allocator asks for huge pages. Without them
  (`MIMALLOC_ALLOW_THP=0`), the reference site has 200,000 more page faults, so the default stays.

## Not built

- **Smaller cells for units with one row**, holding float32 until a second row arrives. One row per unit would need an
  estimated 1.1 GiB instead of 1.6, but every other unit would pay for a copy, in the code that the guarantee rests on.
- **Adding row groups out of order**, which would need no read-ahead memory. It breaks the constraint above.
- **A faster, unkeyed hash.** Python's SipHash was 1.3% of the samples, and whoever writes the rows chooses the keys.

## The whole command, version against version

Nine alternating runs on a busy host, in seconds on one and four cores: `55ce2fc` took 2.08 (1.47-3.13) and 1.06 (0.95-2.09), with
peaks of 515 and 881 MiB, and the second pass 1.57 (1.38-2.00) and 0.87 (0.74-1.67). A calmer run before the last kernel change showed
only about 10%. The baseline, a4d63cb, was not in these runs; in an earlier comparison it took 2.3x and 2.7x as long as `55ce2fc`.
