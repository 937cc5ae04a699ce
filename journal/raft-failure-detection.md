# Failure detection: outage against spurious elections and idle cost

**Problem.** A short election timeout shortens the outage after a leader stops, but needs frequent heartbeats, and
mistakes a slow leader for a dead one. The targets are at most 1.1 s after a pause, no election on a saturated machine,
and 2 cores for 340 idle groups.

`python -m benchmarks.raft_group detection` runs ten groups of three processes with TLS. Ranges are over three
alternating rounds, on a 32-core AMD EPYC at a load average of 20 to 65.

- Idle cores are the CPU of ten groups times 34, so they are an extrapolation, and they vary with the machine's load.
- An outage runs from the signal to a new leader, with one trial a round.
- A stall blocks the ten idle leaders only. Saturation puts all 30 processes on one core with 3 s of work in total.

| Heartbeat, timeout | Idle cores | SIGKILL, ms | SIGSTOP, ms | Elections: 0.4 s stall | 0.7 s stall | Saturated |
| --- | --- | --- | --- | --- | --- | --- |
| 50 ms (idle 80), 0.25 s | 6.6-7.8 | 17-44 | 212-252 | 10 | 10 | 0 |
| 100 ms (idle 160), 0.5 s | 3.8-4.3 | 23-30 | 352-500 | 6-7 | 10 | 0 |
| **250 ms (idle 400), 1 s** | 1.5-1.8 | 16-22 | 734-905 | 0 | 5-7 | 0 |
| The same, with no grace period | 1.2-1.9 | 13-25 | 858-891 | 0 | 4-7 | 0-2 |
| 250 ms always, 1 s | 2.6-2.7 | 23-124 | 811-981 | 0 | 0 | 0 |
| The same, with every heartbeat answered | 3.0-3.3 | 11-32 | 859-941 | 0 | 0 | 0 |

**Choice.** The bold row, which is the only one that meets all three targets. Its price is that an idle leader may
stall for only 0.6 s, against 0.75 s for a busy one. An election then costs about 20 ms and loses nothing.

What each part gains by itself:

| Part | Gain |
| --- | --- |
| A closed connection starts a pre-vote, in order of member ID and 50 ms apart | A kill costs about 20 ms at any timeout. Safety does not depend on it, because the other members must also have lost the leader. |
| A follower first suspects its leader, then reads frames for 150 ms plus its timer's lateness | No election under saturation, against 0-2 here and 1-3 in an earlier run with a 250 ms heartbeat. |
| Check-quorum counts heartbeats, not seconds | A leader that was itself paused does not step down. Tested in virtual time only. |
| An idle follower answers one heartbeat in four | 3.1 to 2.7 cores. |
| The heartbeat slows to 400 ms after 8 rounds with no other traffic | 2.7 to 1.7 cores. |
| A round of entries or reads replaces a heartbeat, if the previous round completed | See [cold-operations.md](cold-operations.md). |
| A notice precedes any entry above 1 MiB, and both detectors then allow for an 8 MB/s link | Without it, a 64 MiB record on a 10 MB/s link blocked the heartbeats and deposed its leader. Tested in virtual time only. |

**Wrong guesses.**

- Deadline timers instead of a periodic tick were expected to be enough. They did reduce a follower to one wake-up a
  heartbeat, but a wake-up with cold caches costs about 450 µs here. Only fewer wake-ups help.
- Saturating a whole machine was expected to separate the timeouts. With the grace period it does not, because the
  followers' timers are as late as the leader's heartbeats. Only a stall of the leader alone does.

## Slow disks prevented every election

**Problem.** An election takes two syncs in sequence: the candidate's vote, then each voter's. With a fixed timeout of 1 s, syncs
of 0.6 s made the candidate start over just before the votes arrived, in every term. A group whose leader failed then had none for
as long as its disks stayed slow. The tests had missed it: they slow all disks to 0.3 s, or single disks for a short time.

**First attempt.** Count votes that arrive after the timeout, and keep a member out of pre-votes while it stores a vote. That fixed
three members. With five, a second candidate's timeout still deposed each winner, and 12 of 15 cases failed.

**Choice.** The timeout doubles with each consecutive term that elects no leader, up to 16 s. The first election keeps its timing.
Seconds from the leader's death to the next commit, in virtual time, as the median and maximum of 20 seeds:

| Every sync takes, s | Three members | Five members |
| --- | --- | --- |
| 0.4 | 1.6, 1.7 | 1.6, 1.7 |
| 0.6 | 3.6, 3.7 | 3.6, 3.7 |
| 1.5 | 12.1, 12.3 | 11.9, 15.5 |
| 4 | 40, 48 | 40, 75 |

Before the change, the last three rows had no leader after 30 s. Syncs above about 8 s still prevent an election.

## Elections that elected nobody

**Problem.** Three of 100,000 `paths` seeds spent two terms, all with five members. A temporary fuzzer of Raft alone, with a faulty leader in 85% of its
seeds, did so in 52 of 8,000.

| Cause | Change | Seeds that still failed |
| --- | --- | --- |
| A successor skipped the pre-vote, and needed the vote of the slow leader | It first asks who answers. A leader with a pending write stays silent, and asks another successor at each heartbeat | |
| A member granted a pre-vote, and its own probe expired 1 ms later, so both stood | A grant excludes other candidates, and the voter, for 50 ms | With both: 9 of 8,000 |
| A pre-vote counted on a follower with a slow disk | A member of five syncs once when it suspects its leader, and no member grants during a write | 0 of 16,000 |

The last change costs a group of five about one sync. In virtual time, the median from a kill to a new leader rose from 6 to 15 ms with syncs of 1 ms, and from
0.22 to 0.33 s with syncs of 0.1 s. A group of three needs both followers anyway, and skips it.

**Wrong guesses.** The successor first ignored the leader's answer, which delayed every transfer by 0.25 s while a follower was down. The exclusion was first
renewed whenever the grantee changed, so two members that could not win blocked a third; 2 of 3,000 `core` seeds did not converge.

## Broken links deposed a healthy leader

A follower's probe expired after 80 ms, but a forgotten link was replaced only after 200 to 400 ms, and a slow lookup added 250 ms. A reset counted as the
leader's exit. Each cell is the elections in 24 groups of three, with real sockets and a waiting client:

| The leader's links are | Before | After |
| --- | --- | --- |
| Forgotten in an idle group | 21 | 0 |
| Forgotten during commits | 4 | 0 |
| Forgotten, with lookups of 5 s | 24 | 0 |
| Reset | 24 | 0 |

A follower now dials once its probe is unacknowledged for 50 ms, at the last known address, and waits longer only if that connection is accepted. A lost link is
reported after the first new dial. Checking every link each 50 ms was rejected for its wake-ups. The first reproduction forgot all links, and showed no election,
because the pre-votes were lost too. The kernel now also ends a dial whose handshake is dropped, after 1 s instead of 10 s.

The matrix's one election under slow lookups was not reproduced, and that row breaks no peer link. One suspect was removed: `Thread.start` waits until the new
thread runs, so five lookups blocked the loop for 60 to 80 ms beside 20 busy processes for each core. They now block it for under 1 ms.

## A file's transfer displaced the heartbeats

**Problem.** Chunks have their own connections, but share a slow link's queue with heartbeats and probes. The first chunks fill it before the kernel's round-trip time has grown.

**Choice.** The kernel's time since data last arrived on a bulk connection counts like the time since a heartbeat, for up to 4 s after the last real one.
That bound is needed, because a member that no longer leads still serves chunks. A sender's kernel holds about 32 KiB of unsent data for each connection, so a hung leader's bytes soon stop.
Check-quorum waits two round trips longer, or 4 s during a transfer. A smaller window was not tried: one chunk for each of two followers takes 1.4 s at 1.5 Mbit/s.

**What failed.** One queue can serve the followers in turn, so five of eight runs still had two suspicions. A member now neither grants nor wins a pre-vote while its last leader's bytes arrive.

`benchmarks.chunk_transfer --link peers` at 1.5 Mbit/s had no election even before the change. These runs altered it: an initial window of 200 packets, a limit on the leader's port alone,
and followers that always probe. Each is one release of 1 MiB on a new cluster, with a queue of 1 or 5 s, at a load average of about 50:

| 20 runs | Before | After |
| --- | --- | --- |
| With a suspicion | 11 | 0 |
| With an election | 3 | 0 |

**Cost.** None was measurable: 32 MiB at 1 Gbit/s took 2.6 s before, and 2.4 to 2.9 s after. In virtual time, a leader that hangs in a transfer is replaced within 1.1 s of its last byte, or 0.6 s while a client waits.
