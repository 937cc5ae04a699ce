# From a gate's commit to its receipt

**Problem.** On 4 Mbit/s and 250 ms, an adapter's chunks took 5.0 to 5.9 s, against 3.3 s for plain TCP. The receipt took a further round trip, and a silent shard replica cost 6 s.

`benchmarks.shared_link` runs the real transfer, HTTP and TLS over the adapter night's links, without gates or disks. All figures are from five cores of a loaded machine, two or three runs each.

## The cause was bursts, not round trips

The socket statistics of each request showed it. Between two requests a connection has nothing in flight, so its next chunk left as one burst of 91 packets, into a queue of 83.
The last packets were lost, and no later packet revealed that. Most requests then took 1.1 to 1.6 s instead of 0.53 s.

| Option, for 1.09 MB on the worst link | Seconds |
| --- | --- |
| Before | 5.1 to 5.9 |
| One request on one connection | 3.3 to 3.5 |
| The second connection is already open | 5.0 to 5.9 |
| The kernel paces (`SO_MAX_PACING_RATE`) | 3.5 to 3.6 |
| Both. This was the first guess, but the two requests then start together | 4.9 to 5.4 |
| Open, and requests start up to 0.27 s apart, without pacing | 5.7 |
| **Open, paced, and up to 0.25 s apart** | **3.1 to 3.2** |
| The same with 0.1 s, 0.2 s, or no upper bound | 3.5 to 4.0; 3.1 to 3.2; 4.3 to 4.5 |
| The same with three connections and 0.15 s | 3.0 |

Three connections were rejected, because a reset could then lose a third of the file. The bound of 0.25 s is close to one chunk's time on this link, so it suits that link best.
HTTP pipelining was not built: it would depend on every proxy.

## Loss, and a shared link

| Slowest site, in seconds | Plain CUBIC | Before | New, CUBIC | New, BBR |
| --- | --- | --- | --- | --- |
| 68 sites share 200 Mbit/s, as 340 share 1 Gbit/s | 8.9 to 11.8 | 6.1 to 6.7 | 7.3 to 8.5 | **3.7 to 3.9** |
| 4.2 MB, no fault | 9.6 | | 10.5 | 10.3 to 10.6 |
| 4.2 MB, 0.5% loss | | | 12.5 to 19.1 | 10.9 to 11.0 |
| 0.27 MB, no fault | 1.4 to 1.8 | | | 1.4 |

Near sites fill the shared queue, and a distant CUBIC connection never recovers from its first losses. So a distant connection asks for BBR.
**A host that does not allow BBR is slower than before on a saturated shared link.** The benchmarks run as root, and so always get it.
BBR has a cost: with 4.2 MB at 4 Mbit/s, it offers 7 to 10% more bytes, which the site's router drops. The link itself carried 1.005 to 1.012 copies, at 1 and 4 Mbit/s.
A window of 1 s did not reduce those drops, and one of 0.5 s took 17 s.

## Other changes

| Change | Effect |
| --- | --- |
| The reply to the last chunks has the head, if it is ready within 0.5 s | The `receipt` phase fell from 0.3 s to 0.02 s |
| A connection with chunks is lost about 1 s after a small request's would be | A silent replica costs 1.2 s instead of 6 s in virtual time, and 2.2 s on the worst link |
| Concurrent requests to one silent server count once against the path | The rest of the file no longer goes through a follower, to a third replica |
| A scheduled roster proof may take until the send time | New connections at 250 ms took 0.78 s of the allowed 0.75 s, and then paid 0.3 s again |
| The leader sends heartbeats while a file's delivery advances | No releaser repeats its request four times through the followers. A leader that is cut off is noticed up to 2 s later |
| A caller can keep a `TransferWindow` across files | A file of nine chunks takes three requests instead of nine |

## What the limit of 1.25 copies costs

At most a quarter of a file is in flight, which for an adapter is two requests of one chunk. A link of 1 Gbit/s and 150 ms therefore takes 1.7 s, against 1.1 to 1.2 s for plain TCP and 1.6 s before the pacing.
A shard also gets nine requests with chunks from each site. With a `TransferWindow()` in `upload_missing_files`, a burst of 340 scripted sites took 7.3 s instead of 10.5 s,
and the shard 54 instead of 72 CPU ms for each. A reset could then repeat most of a file, so the limit stays.

## Whole nights

These are `benchmarks.adapter_night --sites 8`, with each night's maximum in seconds. The runs did not alternate, and the later ones include that day's gains in the gates and the shard.

| Case | Before | After |
| --- | --- | --- |
| `releaser serve` on closed connections; the roofline is 3.03 s | 7.4, 6.7 | 4.6, 4.0, 4.1 |
| Faults | 12.4, 8.7 | 6.3, 7.1 |
| A lost zone | 10.4 | 5.6 |

## Reused connections

In whole nights, the worst link's chunks often took 3.5 to 4.6 s, and once 8.9 s. `shared_link` hid that, because it opens new connections for each upload.
Socket statistics showed the cause of the usual delay; the 8.9 s were not traced. The spacing was 0 until a file's first reply, and a reused connection is still in BBR's start-up,
at 1,200 kB/s on a link of 500. So the first two chunks overflowed the queue, lost their last packets, and took 1.1 to 3.0 s instead of 0.53 s.

| First spacing | Slowest of 14 sites on the worst link, in six consecutive nights of `releaser serve`, s |
| --- | --- |
| None | 4.2, 5.0, 4.9, 4.7, 4.4, 4.2 |
| Always 0.25 s | 4.4, 3.6, 3.5, 3.5, 3.6, 3.5 |

Each row is one run on six cores of a loaded machine, and the roofline is 3.03 s. A constant costs new connections about 0.1 s, and a near site more. So a gate should keep the spacing of its previous file. That change was written, but is not in the product.
