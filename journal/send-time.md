# From the send time to the receipt

**Problem.** From its send time, `releaser serve` should take the link's time and three round trips, within 20%. It took [1.22 to 2.0 times that](early-upload.md#measurements), and the excess had not been divided.

## Where the time goes

Milliseconds from a trace of the leader's coroutines under `benchmarks.wide_forms --forms serve`, on a busy machine. The files were on a majority before the send time.

| | 42 MB, 1 Gbit/s, 20 ms | 42 MB, 100 Mbit/s, 80 ms | 1.1 MB, 4 Mbit/s, 250 ms |
| --- | --- | --- | --- |
| The request, the followers' confirmation of the file, and the commit | 17 | 23 | 23 |
| Cosignatures | 52 | 102 | 281 |
| Entries | 53 | 99 | 276 |
| Reading the first chunks | 15 | 4 | 10 |
| The first MiB | 181 | 512 | 3,222 |
| The other chunks | 1,007 | 3,914 | |
| The receipt's commit | 3 | 3 | 4 |

The site's own steps take 30 to 40 ms, and the two exchanges one round trip each, plus the vendor's work. The guess that the site wasted time after its send time was wrong: there was nothing to fix before the first chunk.

## What stands in the way

The target counts neither headers, which are 4.6% at packets of 1,500 bytes, nor TCP's slow start. No chunk may leave before its entry is witnessed, so the connections are cold.
`benchmarks.shard_upload links` sends as many bytes over plain TCP on the same link, and one round trip for the cosignatures is added here. Three runs on a quiet machine, in seconds:

LINKS

Warming the connections with padding would save the slow start, and was rejected: it sends a BDP of bytes that no entry accounts for, at the moment when the whole fleet shares the vendor's link.

## The default timeout

42 MB take 88 s over 4 Mbit/s, so `release` ended after its default 60 s with "logged" and exit code 75, while the upload was advancing.

| Rejected | Why |
| --- | --- |
| A default that grows with the payload | A dead shard would be reported only after many minutes, and a small release can wait behind a wide one |
| Count the leader's heartbeats | They also follow bytes that TCP has acknowledged, which a proxy may then refuse forever |
| A field in the release's reply | A releaser of 0.6.0 refuses unknown fields |
| Extend a stated `--timeout` too | Its help promises an exit after that time |

**Decision.** While a release is unfinished, the releaser asks `/v1/file-progress` every 5 s how long ago a follower or the shard last took chunks. The default timeout runs from then, and a terminal shows the share.
The extension is at most 2.3 hours, the time of the largest payload at 20 kB/s.
