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

### What stands in the way of 1.5

- **The start.** The median site has its first chunk after 5.3 s, and the vendor's link is full only from the 10th or 12th second. Until then the state processes are still saturated, by 5,440 requests of one chunk.
  The description of a bfloat16 model takes two calls in that queue, and the ingest nodes' 24 empty caches load 2.7 GB, where 2.0 would do. A smaller first burst, and batched authorising calls, were not tried.
- **Distance.** Fast sites at 250 ms end after 27 s at the median, and those at 20 ms after 18. They start last, and then get less of the shared link.
- **A replica can stay unused.** In two runs, one whose host took a quarter of its time got almost no request after the first seconds. Sites and ingest nodes stay with the replica that wins a hedge, which probably explains it.
