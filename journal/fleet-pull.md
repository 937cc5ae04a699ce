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
