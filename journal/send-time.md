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

The site's own steps take 30 to 40 ms, and the two exchanges one round trip each, plus the vendor's work. So nearly all of the excess is in the upload of the chunks.

## What stands in the way

The target counts neither headers, which are 4.6% at packets of 1,500 bytes, nor TCP's slow start. No chunk may leave before its entry is witnessed, so the connections are cold.
`benchmarks.shard_upload links` sends as many bytes over plain TCP on the same link, and one round trip for the cosignatures is added here. Three runs of each at a load of 50 on 32 cores, in seconds:

| Link | The link's time and three round trips | 1.2 times that | Plain TCP | `releaser serve` |
| --- | --- | --- | --- | --- |
| 1 Gbit/s, 20 ms | 0.40 | 0.48 | 0.63, 0.74, 1.88 | 0.84, 1.10, 1.16 |
| 100 Mbit/s, 80 ms | 3.61 | 4.33 | 4.17, 4.17, 4.20 | 4.52, 4.58, 4.61 |
| 4 Mbit/s, 250 ms, 1.1 MB | 2.92 | 3.51 | 3.56, 3.56, 3.56 | 3.79, 3.80, 3.81 |

**The target is missed, and on two of the links plain TCP misses it too.** On the slower two, `releaser serve` takes 1.07 to 1.10 times as long as plain TCP. Part of that is the start of an upload, which sends 1 MiB and then waits for a reply.
The load does not explain it: eight quiet cores took 0.88 to 0.99 s, 4.46 to 4.81 s and 3.74 to 3.75 s at `29aeb5c6`, in three runs each. An earlier commit took 0.74 to 0.88 s at 1 Gbit/s.

Warming the connections with padding would save the slow start, and was rejected: it sends a round trip's worth of bytes that no entry accounts for, at the moment when the whole fleet shares the vendor's link.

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

An independent tester (a model) found both directions wrong:

- A shard that accepted chunks and lost them kept the command waiting for those 2.3 hours. Only eight copies of a file now count as progress, as in the transfer itself.
- After a fall from 300 to 1 Mbit/s, the remembered window's first ranges needed over 60 s, and the command ended during a healthy upload. The moving bytes of a range now count once it is 30 s old.
  A refused range shrinks the window, so a proxy that refuses bodies cannot repeat that.
