# A shard replica's worker processes

**Problem.** One process on one core did a replica's TLS, hashing, writes and copies, and entries waited behind them. This entry covers the processes, the channel between them, and the path of a body.

## How connections reach workers

A gate of 0.6.0 and a load balancer send every path on one connection, and a TLS session cannot move between processes without kernel TLS. So workers terminate all connections, and relay what they do not serve.

`python -m benchmarks.alternatives.worker_connections` opens 100 connections to four processes. The last row is from the product's tests.

| Option | Connections for each process | With one paused |
| --- | --- | --- |
| `SO_REUSEPORT` | 19 to 28 | 27 stalled |
| One shared listening socket | 14 to 41 | None stalled |
| **The state process accepts, and passes the descriptor** | In turn | It is passed over once it has an unread message |

With the first two, a dying worker also keeps the port open after its state process is killed. With the third, each handover repeats the count of certificate reloads, so no connection overtakes a SIGHUP.
The same mechanism gives the workers the peer port: their connections start with one byte that no TLS record has, and a replica of 0.6.0 closes those.

## How other requests reach the state process

Each worker has one multiplexed stream. The same benchmark sends requests of 2 kB; three alternating runs, at a load average of 35 to 50 on 32 cores:

| | One process | With workers |
| --- | --- | --- |
| Median latency, ms | 0.29 to 0.46 | 0.50 to 0.80 |
| The state process's CPU for a request in a burst, µs | 113 to 121 | 55 to 61 |
| The workers' | | 128 to 145 |
| The state process's CPU for a new connection, µs | 3,500 to 3,840 | 660 to 740 |

On a quiet machine, in four alternating runs, `egressgate demo` took 10.0 s before (9.3-10.2) and 10.1 s after (9.7-10.3). The p99 of `vendor_load night --sites 340` was 0.53 to 0.72 s before, and 0.54 to 0.63 s after.

The queue and its heartbeats stay in the state process (`transport/request_scheduler.py`). A worker's queue would be empty, and its heartbeats would keep clients at a replica whose state process hangs.
A worker's own calls are ordinary endpoints for the role `ingest`, so a node on another machine can make them over mutual TLS.

## Supervision

The first workers are forked before the signing key is loaded. Each takes 30 ms of CPU and 7 MiB of private memory to start, and 0.5 ms a second while idle. A replacement is a new program, because a fork would copy the key and the threads' locks.
A fork server would be faster, but is one more process whose death needs handling. `PR_SET_PDEATHSIG` ends even a paused worker with its parent.
The watchdog counts unanswered checks, and not time, so a pause of the whole machine kills nothing.

## Memory without refusals

The server used to refuse the largest incomplete body at its limit, which with bodies of 8 MiB makes senders repeat bytes. Pausing every upload can deadlock, and reserving from the first byte lets slow senders exclude fast ones.
So uploads share half of their memory freely, and beyond that each reserves its size or is paused (`transport/upload_admission.py`). Only a stalled upload is refused, when another waits for its memory.
A waiting upload's heartbeats are no longer paused to make its gate try another replica, because each such probe repeats a body.

## CPU time

`python -m benchmarks.vendor_load night --rank 8 --sites 340`, and `--rank 120 --sites 30`, on a quiet machine of 32 cores with two workers for each replica. Each cell covers two rounds in each of three alternating runs, and the first round is the dearer.
The CPU time is that of all replicas, with 39 small releases for each site, until all three have every file.

| Payload MB for each CPU second | Files of 1.08 MB | Files of 16.2 MB |
| --- | --- | --- |
| Workers only relay; the former uploads | 11 to 17 | 37 to 41 |
| Workers hash, write and forward; larger requests; `O_DIRECT` | 26 to 35 | 57 to 73 |
| The same, with higher mmap and trim thresholds for `malloc`; not kept | 27 to 35 | 63 to 75 |
| The same as the second row, with 8 MiB of unanswered bodies for 32 | 29 to 37 | 59 to 75 |
| Target | 50 | 80 |

**Both targets were missed in these runs.** The last change cut a worker's peak memory from up to 217 MiB to 124. The limit is now 16 MiB, which leaves room for a slower disk, and was not timed itself.
The p99 of the night of 340 sites fell from 5.7-7.7 s to 1.8-2.5 s.

At 1 MB, a site costs the state processes 15 ms, of which its entries take 4, and the workers 15 ms. The target allows 21 ms for both.
At 16 MB, the workers take 12 ms for each MB: three receptions, two transmissions, three writes and two hashes, one of which is for the request's signature.

| Share of the workers' CPU time, at 16 MB | % |
| --- | --- |
| AES and SHA-256 | 29 |
| The kernel | 26 |
| Copies: 6.5 inside OpenSSL, 4 to join records and frames, 4.4 for the body's buffer, 2.4 for `O_DIRECT` | 19 |
| The interpreter | 18 |

Calling OpenSSL without `SSLObject`'s wrapper, and writing records without joining them, took the median reception from 1.45 to 1.2 CPU ms for each MB, and a transmission from 1.4 to 1.2. That machine was busy, and the ranges overlap.
No other copy that Python can remove is worth over 4%. A native TLS layer with its own BIO, or a signature over the chunk digests, would be the next step.

A small release beside the large files had a p99 of 0.10 to 0.19 s. Beside 340 sites its median was 0.09 to 0.15 s, but its p99 was 0.65 to 0.90 s, which misses the target.
The slow one is probably the first, which arrives together with 340 nights that need 0.55 s even without files; that was not traced.

## Wrong guesses

- Page faults for large bodies were expected to cost as much as TLS. They were 2 to 6% of a worker's time, while filling the page cache was 35%.
- Choosing the worker with the fewest unread messages was expected to avoid a paused one. In a burst every worker has some, so one that has missed a check is now passed over too.

## What an independent tester (a model) found

- Under a flood of connections, workers at a quarter of their speed were killed as silent. Sockets filled their control sockets, so no request for a report fitted. A worker now also reports while it reads sockets.
- With 30 connections to each worker that sent 4 MB and then 10 KB/s, no other file arrived for 100 s. While memory is scarce, a body must now advance fast enough to end within a call. The same load then delayed a file by 10 s.
- A certificate with the unit `ingest` had the workers' role. The product issues none, but another PKI could. A worker now drops that identity.

Nothing was lost or answered wrongly. After each of 12 receipts, the replicas were killed, and their ext4 images were copied without the page cache: all three had the file.
Four runs of 50 s had killed, paused and slowed workers, killed state processes, simulated power losses and erasures under load. The history checker and the check of the send journals found no violation.
