# Replacing a leader whose link or disk delays a large transfer

**Problem.** A leader with a slow link or disk answers heartbeats, and no entry exists while a file is uploaded, stored or copied. The link probe of 0.4.0 covered only large frames.
It compared one second of the leader's frame with 1 MiB between the followers, so a shaper's burst caused needless elections, and [it was removed](model-files.md).

**Choice.** A transfer of S bytes that is unfinished after T seconds has a rate below S/T. That needs no progress counter. A restart pays only if the others are far faster:

| | Link | Disk |
| --- | --- | --- |
| First check, repeated whenever T has doubled | 1 s | 0.5 s |
| A majority without the leader must reach | 8 S/T and at least 2 MB/s, on the second of two transfers of 4 MiB | 4 S/T, for a write and a sync of up to 4 MiB |
| The leader must also fail, twice | 512 KiB in both directions, in the followers' time plus 0.25 s and 12 round trips, and then in twice that. A frame needs no such test | |
| Who acts | Each follower ignores the leader for 3 s, and grants pre-votes for a minute | The leader transfers its leadership |

The first 4 MiB empty a shaper's burst and end TCP's slow start. A probe that is too slow is cancelled, so on equal links it moves about an eighth of its size.
Each replacement multiplies that member's next first delay by four, for a minute. So a transfer ends even if every verdict is wrong.

**What failed.** At first the leader ran the link probes and transferred its leadership. That passed in the simulator, whose bulk bytes delay no frame.
On real processes under load, with the leader at 256 kbit/s, its requests for probes queued behind its replies, and releases took 10 to 36 s. Now it only reports a slow upload, which is a client's or its own to the model log's mirror.

An empty Raft entry would have made the existing detector compare disks, but that misses a payload directory that hangs alone.

**Limits of the method.** A leader stays if its link exceeds about 15 Mbit/s for each connection, or if its followers' links are below 16 Mbit/s. Shapers with bursts of over 8 MiB can cause a needless election.
