# A fleet pulls one version at once

A model of 1,081,344 float64 values has 8.7 MB, so 340 sites need 24.8 s of the vendor's 1 Gbit/s. A site at 4 Mbit/s and 250 ms needs 19.4 s alone.
It must therefore get most of its link while the vendor's is full.

`python -m benchmarks.fleet_pull` took 76 s with no failure, but on five cores, which the sites and the emulated links saturated. It showed that the model log's leader
spent 37 CPU seconds, more than the roofline, and its two followers 13. A site now asks the replica that its slot selects. At a quarter of the size, the leader's share
fell from 83% to between 35% and 53%.

The other runs used `--sites 85 --vendor-mbit 250`, which keeps each site's share and the roofline. The machine was loaded. No pull failed, and the last site always had 4 Mbit/s.

| Design | The last site's time over the roofline |
| --- | --- |
| CUBIC, from one replica | 1.45 |
| Paced CUBIC | 1.47, 1.64 |
| BBR for every reply | 1.59, 1.63, 1.67 |
| That, and a window of under eight chunks has a connection for each | 1.55, 1.69, 1.81 |
| BBR, and a connection for each 45 ms of the round trip | 1.37 |
| **BBR from a round trip of 100 ms, and paced CUBIC below** | 1.40, 1.41. With other links (`--seed 2`): 1.42, 1.52, 1.53 |

The aim was 1.5, so the chosen design is at the limit. The best row was told each link's round trip. A real client has only a request's latency, which a busy server raises for all sites alike.
Behind a load balancer that ends TCP, the balancer's congestion control applies instead.

## What remains

- A distant site spent 3 to 6 s on handshakes, manifests and witnesses before its first chunk, while near ones filled the link. The witnesses' check now overlaps the download.
- Each request for chunks asks a shard majority for the site's roster. A cache would add state to a trust decision, so there is none.
- `--query` writes float32 but downloads float64, because the manifest commits to those bytes.

## 84 MB over a long link

`fleet_pull --sites 1 --rank 78 --link MBIT MS` ran two or three times for each cell, on a loaded machine. The roofline is the link's time and five round trips.

| Link | Roofline, s | Before, s | Now, s |
| --- | --- | --- | --- |
| 4 Mbit/s, 250 ms; one run | 177.7 | 194.5 | 195.0 |
| 30 Mbit/s, 250 ms | 24.8 | 30.4-30.5 | 27.2-28.4 |
| 100 Mbit/s, 250 ms | 8.3 | 14.0-15.1 | 10.7-12.0 |
| 300 Mbit/s, 250 ms | 3.6 | 10.7 | 8.1-8.2 |
| 100 Mbit/s, 40 ms | 7.3 | 8.0-8.1 | 7.7-7.8 |
| 300 Mbit/s, 80 ms | 2.8 | 4.5-5.1 | 3.5-3.8 |
| 12 sites of 100 Mbit/s and 150 ms, on a vendor's 300 Mbit/s; the last site | 28.3 | 36.6-38.3 | 37.6-38.3 |

| Change, at 100 Mbit/s and 250 ms | Result |
| --- | --- |
| The gate's window, which starts on 10 connections | 12.4 s |
| The download starts while the witnesses are checked | The first chunk is requested after 1.56 s, not 2.35 |
| 16 requests of four chunks at the start | 12.1 s: the adaptive window went to 32 and then collapsed. At 4 Mbit/s, 214 s |
| A fixed 24 connections, with the adaptive window after one slow reply | 11.2 s, but 31.9 s at 30 Mbit/s, where the window fell to two requests |
| Each slow reply ends one of the 24, and requests are spaced | 11.3 s. 6.8 s at 300 Mbit/s, but the last of 12 sites took 39 to 41 s |
| **The same with 16** | 11.0 s |

At 250 ms, the target of 20% holds up to 30 Mbit/s. At 100, six round trips precede the first request for chunks, two open the connections, and about five are TCP's slow start: 3.2 s, where 20% allows 2.9.
Faster links also need requests of more than four chunks, which the model log does not serve.

## 340 sites pull 84 MB, on separate machines

**Question.** In [the LLM night's pull](llm-night.md), about 25 s did not depend on the link. Which process or wait takes them?
One machine cannot carry 10 Gbit/s of emulated links, and the vendor's load grows with the number of sites, so the test has all 340, on the night's machines without its large store.

**Method.** Twenty machines of eight cores ran the sites, twelve of four the ingest nodes, and three of eight the model log, the shard and the witnesses. No site had released anything.
Each `model pull` recorded the times of its phases and requests, and each machine the CPU time of its processes. The model log and the ingest nodes were restarted before a run, so their caches were empty.
A site's limit is its transfer at max-min fair rates and three round trips: 16 s at 100 Mbit/s or more. Unlike the night's 17 s, it allows no computing.
Most runs were stopped after 40 to 75 s, so the table compares the 172 *fast* sites, of 100 Mbit/s or more. Hosts took up to half of a machine's time, and that varied between runs.

### The cause

**The model log's three state processes and their three workers were saturated.** Each request of 512 KiB needs an authorising call, and over half of a state process's profile was that call's query of the shard.
5,440 first requests arrived together, and each also asked for its own grant. The calls then took over 0.2 s, so ingest nodes hedged them to both other replicas, on new connections.
One replica's worker accepted 12,638 connections for 27,403 requests. In that run, the fleet received under 1 Gbit/s for 20 s, and then 5.

Wrong guesses: starting 17 commands takes 0.8 s at the median, and the witnesses' check ends after 2 s, before the model's description arrives. A site machine is about a third busy at most after the first two seconds.

| Each row adds to the one before | Fast sites: half, 90% and all had finished, s | GB after 20 s | Chunks in a request | Failed pulls |
| --- | --- | --- | --- | --- |
| Before; two runs | Over 45; 48.3, 52.4, 55.1 | 1.4; 3.6 | 3.4; 3.5 | 1; 0 |
| Ingest nodes hedge an authorising call as late as a request for chunks. A replica accepts under 2,100 connections | 25.2, 36.7, over 40 | 9.1 | 3.5 | 0 |
| Requests of up to 16 chunks. No gain: slow first replies ended the connections that would have been merged | 26.5, 32.3, 38.5 | 8.6 | 3.7 | 0 |
| Concurrent requests share a grant and a query of the shard, and the ordinary window may have 16 chunks too; not timed apart | 20.9, 28.9, 35.6 | 13.9 | 6.3 | 0 |
| The window regains connections after slow replies, and the ordinary one has four chunks again. One replica was almost unused | 23.0, 30.8, over 40 | 11.0 | 6.2 | 1 |
| A request is abandoned after 7.5 s, and requests are merged from a latency of 1 s, not 0.6. One replica was almost unused | 24.7, 31.4, 41.1 | 9.6 | 5.3 | 0 |
| **The same code, with all three replicas in use; two runs** | **20.3, 27.9, 33.5; 18.7, 25.2, 29.8** | 13.8; 14.8 | 5.4; 5.9 | 0; 0 |

The gain of the last two changes in time is within the noise. The first ended a state in which distant sites stayed at five requests of four chunks on an idle link.
A shared query of the shard always starts after the request that uses it, so it is no cache, and misses no revocation.

| Slowdown | Median | p99 |
| --- | --- | --- |
| Before: the 234 sites of 30 Mbit/s or more | 2.85 | 3.36 |
| After: the same sites | 1.31 | 1.76 |
| After, in the other run: all 340 sites, with equal digests | 1.21 | **1.92** |
| After, with a replica almost unused: all 340. By mistake, the vendor restarted with the earlier code after 42 s, and every pull still completed | 1.46 | 2.40 |

Alone on its machine, a site of 100 Mbit/s and 250 ms now takes 10.9 to 12.1 s, against 9.9 to 11.8, and one of 300 Mbit/s 6.8 to 8.5 s, against 7.6 to 10.0. At 150 ms, nothing changed.

**The failed pull.** In one trace, the last request of a transfer was still running after 11 s. Its own timeout of 10 s had not ended it, which is extended while bytes arrive, but the transfer's counts only whole replies.
A request for several chunks now ends after three quarters of the timeout, and is repeated in single chunks. That happened 53 to 278 times in a run.
The pull that failed in the first run had no reply from any replica.

### What remained at 1.9

- **The start.** The median site has its first chunk after 5.3 s, and the vendor's link is full only from the 10th or 12th second. Until then the state processes are still saturated, by 5,440 requests of one chunk.
  The description of a bfloat16 model takes two calls in that queue, and the ingest nodes' 24 empty caches load 2.7 GB, where 2.0 would do. A smaller first burst, and batched authorising calls, were not tried.
- **Distance.** Fast sites at 250 ms end after 27 s at the median, and those at 20 ms after 18. They start last, and then get less of the shared link.
- **A replica can stay unused.** In two runs, one whose host took a quarter of its time got almost no request after the first seconds. Sites and ingest nodes stay with the replica that wins a hedge, which probably explains it.

## From 1.9 towards 1.5

One machine ran these rounds, at a load of 15 to 190, so CPU times and counts are more reliable than wall times.

### Hedges

The late hedge of an authorising call made a hung replica cost 1 to 6 s. Now the hedge is early again, but a worker has at most two in flight to each replica.

| Design, in virtual time: 600 calls that saturate three replicas | Calls sent |
| --- | --- |
| Two hedges at a time, and a cancelled one frees its slot | 1,652. The slot goes to the oldest call, which is about to end, and the replica still does the work |
| **A hedge keeps its slot until its reply** | Under 720. A hung replica delays 32 concurrent calls by under 0.5 s |

A replica that had lost one hedge stayed a suspect for ever. An ingest node now also asks its suspects once a second, and a site probes its own replica during the download.
At 80 ms or more, every call on a new connection is overdue, so a site's own replica always lost its first hedge. Such a site now ignores that.

### The authorising call

Twenty scripted sites asked one replica for single chunks, one request each at a time.

| Change | Gain by itself |
| --- | --- |
| One query of the shard for all sites that ask in a turn of the event loop | The state process needs 0.84 ms for a call, not 1.27. It replaces the query that one site's requests shared |
| A short range uses any site's grant, and the reply is still authorised | One call for a site's first request at a worker, not two. Not timed |
| Requests of up to 32 chunks, sized by the measured rate, on a connection for each 16 ms of the kernel's round trip | 20 sites on 800 Mbit/s make 1,360 requests, not 1,850. The last of 85 sites with 8.7 MB has 1.20 and 1.28 times the roofline, against 1.40 |
| Ranges end at multiples of their length, so that an ingest node's cache loads less | Not measured |

The earlier shared query had a flaw: a reader that waited for a query which then timed out never made its own. A batch takes no reader once it has left, and none waits for another.

**At full size, the p99 slowdown was then 1.76, and the median 1.08, with no failure.** First bytes arrived after about 3 s, and no process of the vendor used over 0.65 cores after the sixth second.
Fast sites had 0.8 to 1.0 at 20 to 80 ms, and 1.3 at 250 ms. The last ones had 30 Mbit/s and 250 ms: 38 to 45 s against 24, although the vendor's link was not full after 18 s.

### The window on a full link

| Rule, for sites of 30 Mbit/s and 250 ms | Result |
| --- | --- |
| One fast reply doubles the length | 31.6 s alone: a lucky connection's reply overfilled the link, and the window fell to two requests |
| A smoothed rate, with a connection for each 8 chunks of the window | 28 s alone, but up to 47 s beside others. Of 13 BBR connections on one link some starved, and each timeout restarted the window |
| One for each 16 chunks, and a failure halves only the length | 34 to 35 s beside others: 16 replies that end together each ended a connection |
| The rate also counts the chunks that arrived meanwhile, and six connections stay | 30 to 34 s, where the earlier window had 31 to 37. This one ran at full size |
| The same, with three such sites among ten on 390 Mbit/s, all under BBR | 35 to 40 s. A site with a small share dropped connections, which made its share smaller, and never regained them |
| Over half of the first connections stay, and they return while replies queue | 32 to 36 s |
| **Three quarters stay, and a near site falls to three** | 29 to 34 s. The near sites take 11 to 16 s, not 10 to 15 |

[At full size](llm-night.md#round-4), the last rule gave a p99 slowdown of **1.47 and 1.42,** against 1.76 before the last two rules, on the same machines. No pull failed.

A download used to fail after one request's timeout without a chunk. It now has six, 60 s by default.

### One site

| Link | Roofline, s | Before, s | Now, s |
| --- | --- | --- | --- |
| 4 Mbit/s, 250 ms | 177.7 | 195.0 | 190.2-190.5 |
| 10 Mbit/s, 250 ms | 71.8 | | 74.7-76.0 |
| 30 Mbit/s, 250 ms | 24.8 | 27.2-28.4 | 27.0-27.3 |
| 100 Mbit/s, 250 ms | 8.3 | 11.3 | 10.4-11.3 |
| 300 Mbit/s, 250 ms | 3.6 | 7.8-7.9 | 6.5-7.2 |
| 1,000 Mbit/s, 250 ms | 2.0 | 7.9 | 6.1-6.3 |
| 100 Mbit/s, 40 ms | 7.3 | 7.8-7.9 | 8.1-8.6 |
| 300 Mbit/s, 80 ms | 2.8 | 3.7-3.8 | 4.0-5.5 |
| 1,000 Mbit/s, 20 ms | 0.8 | 1.8-1.9 | 1.8-2.2 |

Each cell of "Now" has two to four runs, from before the last rule of the previous table. "Before" ran at a load of 20, and "Now" at 40 to 60. Fewer connections probably cost the near links some time too: one that leaves slow start early holds a long range.
Opening the connections during the model's description ends the first round after 1.1 s, not 1.7. `model pull` peaks at 153 MiB for 84 MB, 139 for 6 MB and 311 for 268 MB, which take 2.5, 0.9 and 3.2 s on loopback.

| Tried at 100 Mbit/s and 250 ms, against 10.9 s | Result |
| --- | --- |
| CUBIC | 10.9 to 11.3 s, with 1.10 copies instead of 1.20. At 30 Mbit/s, 30 to 34 s against 28 to 29 |
| Eight connections | 11.5 to 11.7 s |
| A receive window of 4 MiB from the start | Within the noise |

### What stands in the way

- **Round trips.** At 250 ms, the first request for chunks leaves after 1.6 s. Slow start then delivers 2 MB by 2.7 s and 10 MB by 3.6 s on any link, so 1,000 Mbit/s cannot come within 20% of 2.0 s.
- **The client's CPU.** At 1,000 Mbit/s and 20 ms, the command needs about 1 CPU second for 84 MB, in one thread. It hashes each byte three times: for the reply's signature, the chunk and the file.
- **Shares of a full link.** TCP decides them. A starved connection holds its range for up to 10 s, and no idle one repeats it at the end of a download.
