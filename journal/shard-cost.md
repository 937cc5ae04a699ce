# A shard's CPU time and memory for adapters

**Problem.** A replica spent about 45 ms on a site's 39 statistics and 1 MB adapter. The targets are 4 ms (250 MB/s for each core), 300 MiB with 3,400 sites,
and a p99 of 0.25 s for a small release beside them. **All three are missed.** The CPU time was halved, and no run had an election.

`python -m benchmarks.vendor_load night --rank 8 --sites 340 --rounds 1 --clients 3` measures them. It verifies each receipt, and hashes each file on each replica's disk.
Clients and all nodes shared five cores of a machine with a load average of 35 to 55, so latencies include waits for a CPU. Each row is one run, and they did not alternate. Differences under 15% are ties.

| State | Sites | Requests a site | CPU ms a site and replica | MB/s for each core | Peak MiB | Small release, p99 s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 340 | 17.3 | 45 | 24 | 336 | 1.0 |
| Before | 800 | 20.4 | 44 | 25 | 546 | 0.8 |
| The changes below, admitting 1 MiB an iteration | 340 | 11.6 | 22 | 49 | 298 | 1.9 |
| Admitting 256 KiB, with the receipt in the last chunk's reply | 340 | 10.2 | 24 | 45 | 219 | 0.6 |
| The same | 3,400 | 10.7 | 24 | 45 | 535 | 1.0 |
| Not kept: no limit of a quarter of the file in flight | 340 | 6.2 | 18 | 61 | 221 | 1.0 |

With 3,400 sites, a replica had 347 MiB before the burst. Each scripted site has its own plan, and the cache of decoded plans probably takes 80 MiB of that.

Over shaped links (`benchmarks.adapter_night --sites 10 --contracts 30`), the three replicas went from 2.1 to 1.1 CPU seconds a night, with all other changes of the period.

**Roofline,** under the same load, for one file on one replica: 0.7 ms for one SHA-256 pass, 1.6 ms to write, sync and rename it, and an estimated 1.3 ms for TLS, sockets and signatures.
That is 3.6 ms with no Python at all.

## Changes

Their gains in CPU time were measured only together, apart from the TLS layer's.

| Cause | Change |
| --- | --- |
| Each peer pulled a finished file, one chunk at a time | The receiver forwards each range (`shard/file_forwarding.py`). Peers check the whole digest, and receipts still rest on the exchange of sizes |
| The repair exchanged sizes for every incomplete site, each second | One request lists what a peer lacks too |
| Reserved space was summed over all uploads for each new one | A running total |
| A worker thread hashed each range, and contended for the GIL after each chunk | The event loop hashes up to 1 MiB |
| uvloop's TLS layer keeps 0.5 MiB for each connection that has carried chunks | `transport/tls_transport.py`. Alone, with 500 connections: 45 MiB against 300, and 0.9 to 1.0 ms a MiB against 1.4 to 1.9 |
| A slow upload woke the server for each packet | `SO_RCVLOWAT`, of up to 32 KiB |
| A server read all uploads at once | `transport/upload_admission.py`. Waiting bodies use the kernel's socket buffers, which the table does not count |

## What failed or was rejected

- **The first low-water mark stalled uploads for 60 s.** It was not lowered after a read that completed no TLS record. Loopback rarely splits a record, so only the shaped links showed it.
- **One write for a chunk with its envelope, and for a bulk reply,** gained nothing measurable, and was dropped.
- **One malloc arena, with higher mmap and trim thresholds,** removed a third of the page faults, but its 11% is within the noise.
- **Admission by reserved bytes** would let slow senders exclude fast ones. A limit for each loop iteration reserves nothing.
- **Skipping a chunk's majority read** would cache a trust decision. **Delaying the reply to the entries** would make entries wait for files.

## What remains

The profile is flat: the interpreter has 35%, the kernel 30% (futexes 9%), OpenSSL 15%, and copies 6%. Most of it is paid for each request, and a file of nine chunks takes nine.
Longer ranges would exceed the bound of 1.25 copies after a reset. Forwarding several chunks at once, and native file writes, are untried.
A witness takes about 2 ms a site, as before.
