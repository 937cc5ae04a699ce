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

- A distant site spends 3 to 6 s on handshakes, manifests and witnesses before its first chunk, while near ones fill the link. The witnesses' check could overlap the download.
- Each request for chunks asks a shard majority for the site's roster. A cache would add state to a trust decision, so there is none.
- `--query` writes float32 but downloads float64, because the manifest commits to those bytes.
