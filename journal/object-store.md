# Reading a day from an object store

Version 0.2.0 read through pyarrow's file systems, and each decoder waited a round trip for every read. From a mock with 25 ms to the first
byte and 80 MB/s for each connection, the reference site took 29 s as one Parquet file and 42 s as 200, against about 1 s from local files.
Those file systems also list no versions, so a part that was replaced between memory passes gave a total of neither version.

Unless a table says otherwise, figures are from `benchmarks.store_read` on 4 cores of a busy machine. Differences under 20% are ties.

## The client

obstore lists ETags, reads and writes conditionally, retries, and takes one request for an object, on all three clouds. Its source and
the emulators showed what the layer above it must add:

- It reads no AWS profile and no federated Google credential. botocore and google-auth supply those, and load only then.
- It ignores `AWS_EC2_METADATA_DISABLED`, and a write to Google Cloud Storage ignores `skip_signature`. Both would ask a metadata service.
- It lists the directory marker `a/` as an empty object `a`. A HEAD tells them apart.
- fake-gcs-server ignores `If-Match`, so the response's ETag is compared too. It has no XML upload, so writing to it is untested.

## A local file's version

The first guess was the modification and change times. But a hard link from a backup, or a `chown`, changes the latter and would hold a day back.
The inode catches a rename over the file, but FUSE and CIFS mounts can renumber it, so it counts only on a block device. A rewrite in place that
restores the size and the modification time is not detected.

## Fetching ahead

Each segment forecasts its byte ranges, and one queue requests them in order within a twelfth of the memory limit. A read outside the forecast
makes its own request, so a wrong forecast costs only time. Parquet's ranges come from a small C parser of the footer, because pyarrow aborts the
process when asked for a damaged chunk's offsets.

| Change | Result | Kept |
| --- | --- | --- |
| Prefetching on 128 connections | One Parquet file 1.65 s, 200 files 3.05 s, 20,000 table parts 11.3 s | Yes |
| One small object for a waiting request, in place of a task and a future | 20,000 parts: 14.5 to 11.4 s | Yes |
| Block sizes by each column's share | 200 files: 1,620 to 1,016 requests; time a tie | Yes |
| No stream buffer for a prefetched row group under 16 MiB | 200 files: medians 3.65 and 2.14 s, but best runs 2.21 and 2.06 | Yes |
| Columns whole, if a row group needs under 8 MiB | 200 files: 2.3 to 2.0 s, CPU 5.3 to 4.6 s | Yes |
| 128 threads in place of the event loop | 15% faster for 20,000 parts, but up to 240 MiB more, past the limit, and no cancellation | No |
| 256 connections | A tie, and 120 MiB more | No |
| Blocks of 4 MiB; a 4 MiB stream buffer; a shorter GIL switch interval | No gain | No |
| No trimming in malloc | A third fewer page faults, a tie in time, and up to 100 MiB more | No |

A request without response headers after three mean latencies is hedged, at most 16 at a time. The comparison of possibly equal files was
a hidden serial reader, which tiny parts of one unit reach; it now prefetches too.

Listing 20,000 parts is 20 sequential pages, or 0.5 s of waiting in 11. Guessed start keys could save at most that, and would depend on each
server's order of keys, so they were not built. The listing, the lookup of a file and the checks for enclosing tables share one round trip.

A mounted file system is prefetched if five probes each take over 0.25 ms. Its type would not tell a cold disk from a cached mount.
With 10 ms added to each `open` by a preloaded library, 2,000 table parts took 2.4 s, against 7.8 s in 0.2.0. No real mount was tried.

## Memory

The first version exceeded its limit: 935 MiB under a limit of 768, for 20,000 row parts with 32 cores visible.

| Change | Peak | Kept |
| --- | --- | --- |
| Two client threads in place of one for each core, each with a malloc arena | 800 MiB | Yes |
| `malloc_trim` after every 64 MiB | 797 MiB | No: only glibc has it |
| Copying small bodies out of their connection's buffer | 945 MiB | No |
| Two threads, and 64 MiB budgeted for the client | 728 MiB, but 543 under a limit of 512 | Yes |
| Also one reader, and half the connections, at the lowest limit | 506 under 512 | Yes |

## What is left

Waiting is no longer the limit; CPU and the GIL are. Receiving costs about 1 s of CPU for 570 MB, and a small object about 0.5 ms, of which
about half holds the GIL. A day of tiny Parquet files is decoded on one thread, so DuckDB ties there. A client that fetches a whole run of objects
in one call without the GIL would be the next step.
