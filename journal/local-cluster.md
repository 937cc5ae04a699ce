# The local cluster

**Problem.** `cluster up` must start 340 sites, which is 1,030 processes, on one machine in under a minute, within 2 idle
cores and 16 GiB. Fault tests kill, pause and restart the nodes, and several clusters run side by side.

## Who forks and who reaps

| Option | Why not, or why |
| --- | --- |
| Start each node as its own interpreter | About 45 MB and 0.6 s of imports each, so about 45 GiB for the fleet. Not built. |
| Fork from the command, then exit | Orphans go to process 1, which in a container often does not reap. A killed node then stays a zombie, and `kill(pid, 0)` says that it is alive. Not built. |
| One resident supervisor with a control socket | Needs a protocol, and a story for when the supervisor itself is killed. Not built. |
| **One launcher for each `up` or `start`** | It imports, forks, waits for its children and exits. There is no protocol, and a restarted node runs the code now on disk. A `start` pays for the imports again. |

Each child writes its own record, so no node is unrecorded if the launcher dies after the fork. A record holds the boot ID,
the process's start time and the inode of the record directory. Without the last, `cluster down` on a copy of a running
cluster's directory would stop the original.

A first version of `start` skipped any node whose process existed. A node that was killed a moment earlier still exists,
so it would have been reported as running and never started. `start` now waits until each node either answers or is gone.

## Memory

Private dirty memory of one follower in a 4-site cluster, one run each:

| Change | MiB | Gain by itself |
| --- | --- | --- |
| Fork after `gc.collect()` and `gc.freeze()` | 14.7 | |
| `gc.disable()` from the launcher's start, as Python's documentation advises | 14.7 | None. I expected holes in shared pages to matter; reference counts dirty those pages anyway. Removed. |
| Initialise both OpenSSL copies and two codecs before the fork | 12.8 | 1.9 MiB, and about 25 ms of CPU for each node. Kept. |
| The same, and `MALLOC_ARENA_MAX=1` | 12.5 to 12.6, against 12.6 to 12.7 | Within noise. Not kept. |
| The same, and `PYTHONMALLOC=malloc` | 13.9 | 1.3 MiB worse. |

## 340 sites

On 32 shared AMD EPYC cores. `up` includes creating every key. Idle cost is the scheduler's run time of all node threads.

| State | Other load | `up`, s | Idle cores | PSS, GiB |
| --- | --- | --- | --- | --- |
| First version, 1 run | Light | 13.1 | 1.6 | 15.6 |
| With the initialisation above and a lighter HTTP stack, 4 runs | Heavy | 14.0 to 17.1 | 1.8 to 2.5 | 11.9 to 12.0 |
| With fewer heartbeats and replies in an idle Raft group, 3 runs | Heavy | 10.3 to 13.7 | 1.0 to 1.3 | 12.0 |

The second row misses the 2-core target in most samples. I suspected a polling timer, but an idle follower woke 4.5 times a
second for 4 heartbeats, so there was none. The cost was the heartbeats themselves, which the Raft changes in the third row
reduce; the other load differed between rows too, so this is not a controlled comparison. `status` takes about 0.6 s and `down` about 2 s at this size.

## Ports

A stopped node must get its port back, so ports lie outside the ephemeral range. Probing alone lets two clusters that start
together choose the same ones, and lets a new cluster take those of a stopped one. A loopback address for each cluster would
solve both, but anything that listens on all addresses still collides, and tools expect 127.0.0.1. A registry of
reservations needs rules for expiry. The choice is one cursor for each user, under a lock: ports are handed out in rotation,
so a stopped cluster's are reused last. Clusters of different users are separated only by a random start and the probe.

## The clock

Simulated time is real time plus an offset in a file. A cached offset seemed to need a message to each node before
`cluster clock` could return, and a paused node cannot answer one, so nodes first read the file at every use. That was 2 to 3% of
their CPU in a night. They now compare 8 bytes of a shared memory mapping, which every change rewrites.

## One cluster deleted another's markers

In one of 108 parallel fault tests, two witnesses stopped because their runtime directories had vanished. A new cluster removes the
runtime roots whose link to their cluster dangles, and it tested that in two steps: is it a link, and does it resolve. A live cluster
replaces its link whenever it starts nodes, and between the two steps that looked like a deleted cluster. The link is now read once.
