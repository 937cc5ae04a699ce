# What each fault costs a large upload

**Problem.** With its five faults, [the LLM night](llm-night.md) had a p99 slowdown of 2.50 against 2, and one site sent 1.47 copies against 1.25. That night cannot tell the faults apart.

**Method.** `benchmarks.upload_faults` injects each alone into one real gate's upload of 40 MiB. The link has 60 Mbit/s, which is a fast site's share, and 250 ms. Four ingest machines write to a store that answers after 0.3 s.
The site's limit is 6.4 s. `benchmarks.shared_link` shows the losses on a shared link. The machine had a load average of 20 to 60 on 32 cores, so compared versions ran side by side.

| Fault | Before, s; four runs | Copies | Now, s; three runs | Copies |
| --- | --- | --- | --- | --- |
| None, a gate's first upload | 9.2 to 10.0 | 1.01 | 9.3 to 9.4 | 1.01 |
| None, a later upload | 9.3 to 10.6 | 1.01 | 8.2 to 8.4 | 1.01 |
| An ingest machine has a third of the rate | **17.0 to 25.8** | 1.08 to 1.28 | 9.7 to 10.2 | 1.04 to 1.07 |
| An ingest machine goes silent | **12.9 to 21.6** | 1.17 to 1.29 | 8.9 to 9.2 | 1.08 |
| A sixth of the store's puts hang | 9.9 to 16.0 | 1.01 | 8.7 to 10.0 | 1.01 |
| All connections are reset | 12.4 to 14.4 | 1.15 to 1.20 | 11.1 to 11.4 | 1.14 to 1.21 |
| The leader is killed | 12.0 to 13.3 | 1.02 to 1.13 | 11.1 to 11.6 | 1.04 |

**Wrong guess:** that a new leader repeats much. It probes first, and repeats at most the ranges in flight. The slow machine cost the time, and BBR's retransmissions most of the bytes: the night without faults already had 1.35 copies.

## Round 1: the window

The first 3.1 s moved an eighth of the file, because each larger request waited for the reply to a smaller one. A slow reply then halved the connections for good.

| Change, without faults | Seconds |
| --- | --- |
| Before | 9.3 |
| An upload starts with the previous one's window, and a distant path keeps four connections; not timed apart | 8.2 to 8.8 |
| Against 8.7 to 8.8 in the same run: **the four requests start up to 0.25 s apart,** so the link is busy while one waits for the store | 8.2 to 8.4 |
| First ranges of unequal lengths instead; not kept | 8.3 to 8.9 |

The remembered window is at most 10 MiB, because the link may have become slower. After a fall from 300 to 4 Mbit/s, an upload took 1.04 times as long as plain TCP.
A faster growth of a first upload, and shorter last ranges, gained nothing that these runs could resolve. The latency of a repeated request no longer counts as the path's: it had shrunk the window from 80 chunks to 10.

## Round 2: one machine for each connection

A gate never left a machine with a third of the rate. A trial's seven chunks on a new connection mostly time a slow start, and the race needs a factor of two to four. A lower factor had [moved healthy uploads](adaptive-upload.md).

Each connection of an upload now goes to the least used address of the public URL, and takes the next range when it is free. That needs no comparison. All ranges still name one replica, so the last reply has the receipt.
[An earlier entry](ingest-nodes.md) rejected this, because more sites then meet the slow machine. They do, but each loses only a part of one connection.

| Version, one to four runs | Slow machine, s | Silent machine, s |
| --- | --- | --- |
| Round 1 alone | 23.2 | 21.8 |
| The n-th connection takes the n-th address that has not failed | 23.0 | 14.9 |
| A reset does not count as such a failure; it had left all connections at one address | 8.3 to 13.0 | 10.5 to 14.9 |
| **The least used address;** after a reset, the replacements had had the same n | 9.6 to 9.9 | 8.7 to 9.2 |

The 21.8 s had a second cause. The repeats went to another replica's URL, whose idle connections ended at the same dead address. An address that loses a request is now avoided for all URLs.
Downloads still use one address for each replica.

## Round 3: retransmissions

Twenty sites of 100 Mbit/s or more sent 42 MB each into 800 Mbit/s, with packets of 9,000 bytes. Copies include headers and dropped packets. Each row has two to eight runs.

| Sender | The last site, s | Copies | The most of a site |
| --- | --- | --- | --- |
| Plain TCP with CUBIC | 13.3 to 13.9 | 1.01 | 1.01 |
| Before | 10.7 to 11.1 | 1.12 to 1.16 | 1.20 to 1.35 |
| Round 1 | 10.1 to 10.9 | 1.14 to 1.17 | 1.23 to 1.42 |
| 0.9 of the delivery rate while 2% are lost | 9.2 to 10.5 | 1.05 to 1.07 | 1.10 to 1.27 |
| Only beside a queue of 30 ms | 9.6 to 10.8 | 1.04 to 1.09 | 1.14 to 1.29 |
| Only beside one of 10 ms | 9.6 to 11.1 | 1.05 to 1.07 | 1.08 to 1.20 |
| **The same while 4%, and at least 5 kB, are lost** | 10.1 to 11.2 | 1.05 to 1.09 | 1.09 to 1.28 |

The median site pays 0.7 s, because near sites no longer take the distant ones' share. The condition of a queue keeps BBR's rate under random loss: at 3% and 80 ms, 40 MiB took 4.8 to 5.5 s, against 5.0 to 5.6 s.
Jitter looks like a queue, though. With 80 ms of it and 1% loss, the rule of 2% took 7 to 33 s, the final one 6 to 12 s, and none 6 to 11 s. At 3% the final rule takes 13 to 29 s against 6 to 15 s, which is a known issue.

Where 64 sites overload 100 Mbit/s and a quarter of the packets are lost, the rule of 2% sent 1.31 copies against 1.38, and the last site took 55 s against 72 s (one run each).

## What stands in the way

- **1.25 copies from every site.** A reset loses up to the quarter of the file that is in flight, and retransmissions add 0.05 on average. A signature covers a whole range, so a worker cannot keep part of one.
  A window of a fifth would give the store a quarter more puts, and the store limited the night with faults.
- **A reset or a new leader at 250 ms** costs 3 s: two round trips for the handshakes, and a second slow start, in which 10 MiB take 3.1 s instead of 1.4 s.
- **The adapter night with a silent machine** is unchanged. In `shared_link`, the machine fails after 2.5 s, and the last site ends after 6.8 s in both versions. TCP's own retransmission needs 1.1 s to fail at 250 ms, and the worst link then 3.2 s.
- **1 Gbit/s at 20 ms.** Once a gate has a window, its first 10 MiB still take 0.26 s in TCP's slow start, and the other 30 MiB 0.33 s. The busy machine could not resolve a gain: plain TCP took 0.6 to 1.5 s there.
  A backlog took 1.5 to 2.9 s beside 1.7 to 2.8 s before. A first upload behind nginx also pays for the 413, and for further connections.
