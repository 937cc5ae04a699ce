# Ingest nodes

**Problem.** An LLM night is 14 GB at 10 Gbit/s, and a fleet's pull of its version is 28 GB. One machine received at most 4.4 Gbit/s, and a further shard needs each moved site's signature.
Pulls and sites' reads also passed through a state process, which has one core.

## How a request reaches a node

Rosters name replicas, so only the load balancer can choose an ingest node. It passes the public path unchanged, which names the shard and the preferred replica, and any balancer can do that.
The node runs the replica's own `UploadHandler`, with `send_to_state` over mutual TLS.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The named replica is dead | The node asks another one | An unsigned 503, after which a gate repeats its body at each address of the public URL |
| No node answers nginx | The balancer is its own backup server, and a header routes the second pass to the replica | The replica as a backup: nginx verifies one certificate name for a whole upstream. `error_page`: a streamed body is partly consumed by then |
| A balancer on each machine | One generated directory for each, which prefers the local node | Choosing by the accepted address, which fails behind NAT and with host names |
| Which address a client uses | One for each replica's URL, from a random order | The system's order, which is the same for a whole fleet. One for each connection: every site would meet a slow machine, and `ReplicaRace` compares only URLs |
| Revocation | The command tells each replica, which stores the name; `revocations.json` covers restores | The model log's roster, whose auditors of 0.6.0 refuse new fields |

The rejected options were judged from the programs' behaviour, and not timed.

## Reads without the state process

A reply's signature covers the SHA-256 of its body. So a worker hashes the body, and the state process authorises the site's original request again and signs that digest.
The first request for a file takes two calls, and each later one takes one. Clients did not change, so those of 0.6.0 use it too. The state process fixes the path, so a node cannot get another kind of reply signed with status 200.

The model log got one worker for each replica. An ingest node relays the first request for a chunk to such a worker, and keeps it for a minute. Reading the first shard's copy in the store was rejected, because that copy arrives there only later.

## A worker's CPU time

`python -m benchmarks.ingest_scaling --nodes 1`, eight variants at once on a quiet machine, three times. The store discards the bytes, over plain HTTP.

| Round | Change | MB for each CPU second |
| --- | --- | --- |
| | The replica's worker, unchanged | 179, 213, 210 |
| 1 | No forward is encoded without a receiver | 172, 184, 210 |
| 2 | Round 1, and a body is joined once instead of growing a buffer | 210, 222, 228 |
| 2 | Round 1, and `malloc` keeps freed bodies | 211, 234, 217 |
| 2 | **All three; kept** | 220, 243, 238 |
| 3 | Round 1 and `malloc`, with the request hashed on the event loop; not kept | 224, 236, 241 |
| 3 | The same with one thread of obstore instead; not kept | 214, 236, 239 |

The first change removes a copy that was 3% of a profile, which these runs cannot resolve. After the changes, a profile has 35% in AES and SHA-256, 24% in the kernel, 21% in the interpreter and 8% in copies.
Two things stand in the way of more. Each byte is hashed twice, at 0.65 to 0.8 ms for a MB, because the request's signature covers the body and not the chunk digests. And requests averaged 1.9 MB, so their fixed cost counts.

A worker reads no further upload while 16 MiB await their replies, which suits a disk. With a store that answers after 150 ms, one node took 163 MB/s, and with 64 MiB it took 224 (one run each). Ingest nodes now have that limit.

## From two nodes to eight

`python -m benchmarks.ingest_scaling`, with three shards, one nginx and all clients on the same 32 cores; a minute each, alternating, before the limit of 64 MiB.

| Nodes | MB/s | MB for each CPU second | The workers' share of their cores | Seconds for which the host withheld the CPUs |
| --- | --- | --- | --- | --- |
| 2 | 407, 430 | 215, 224 | 95%, 96% | 115, 142 |
| 8 | 1,254, 1,240 | 201, 202 | 78%, 77% | 485, 536 |

**The ratios of 3.1 and 2.9 miss the target of 3.2, and no run but two short ones reached 250 MB for each CPU second.** With eight nodes the host withheld a fifth of the machine, and the workers idled as long.
Whether that or the limit of 16 MiB was the cause is open; separate machines would tell. [chunk-signature](chunk-signature.md) has later runs, with one hash.

On a busy machine, doubling two nodes took the rate from 474 to 812 MB/s. It had 90% of that 7 s after the start of `add-ingest`, with the nodes' start and the balancer's reload (one run).

A fleet's pull has not been timed at full size. It takes one call to a state process for each 512 KiB, or 55,000 calls in all, which may be its next limit.

### On separate machines

`benchmarks.ingest_scaling_hosts` ran three times on 23 machines of four cores: eight for ingest, three for three shards, and twelve that kept 120 uploads of 42 MB in flight. Each node has one core, and its machine also runs nginx and a store that discards.
Under one uninterrupted load, the nodes went from two to four to eight, for 70 s each. A rate is the mean of the last 60 s. The nodes had been added beforehand, so a doubling is their start and nginx's return to them, without `add-ingest`.

| Nodes | MB/s | MB for each CPU second of a node | Seconds until 90% of that rate | The most that a host took of an ingest machine |
| --- | --- | --- | --- | --- |
| 2 | 504, 465, 520 | 297, 277, 299 | | 12%, 17%, 4% |
| 4 | 805, 992, 1,046 | 267, 297, 302 | **21,** 2, 1 | 60%, 28%, 14% |
| 8 | 1,891, 2,031, 2,021 | 294, 298, 293 | 2, 3, 2 | 61%, 41%, 30% |

**Eight nodes carry 3.8, 4.4 and 3.9 times as much as two,** so the miss was the one machine's. A ratio above 4 reflects the hosts. The slow doubling had 86% of its mean rate after 4 s, on two new machines that lost 60% and 29% of their time.

A first run gave 1,288 MB/s for two nodes, and is not counted. A balancer whose own node is stopped ranks the replicas equal to the other nodes, because nginx has one level of backups, and the replicas' workers took most of the bytes. The benchmark now removes that route.

## A failing machine

`python -m benchmarks.ingest_faults`: 24 or 32 sites upload 42 MB each to four machines over loopback, on a busy host; one or two runs each. Copies count cancelled requests in full.

| One machine | The last site, s | Most copies of a site |
| --- | --- | --- |
| Healthy | 2.7 | 1.02 |
| Dead | 2.5 | 1.07 |
| Hung | 3.6 | 1.07 |
| Runs for a tenth of the time | 4.5 | 1.05 |
| Its node is dead, and its balancer runs | 2.6, 2.9 | 1.25, 1.02 |
| Its node hangs | 2.5 | 1.06 |
| Its node runs for a tenth of the time | 5.6 | 1.05 |

## Wrong guesses

- One shard was expected to keep eight nodes busy. Its three state processes used 2.1 cores at 1.2 GB/s, with 39 small releases beside each adapter, and the nodes idled for a quarter of the time.
- The first doubling showed no gain at all. The benchmark reloaded nginx from a forked process, in which `Popen.send_signal` takes a process that is not its child for ended.
