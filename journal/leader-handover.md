# Replacing a hung, slow or isolated leader

The detectors of an isolated leader, and the long polls, were later replaced by [routing](routing.md).

**Problem.** Raft replaces only a silent leader, and only after 1 s. A shorter timeout for everyone needs more heartbeats than the idle
budget allows ([raft-failure-detection.md](raft-failure-detection.md)). On one machine with 340 sites, healthy leaders also wait hundreds of
milliseconds for a CPU. `python -m benchmarks.leader_faults`, one run each, in seconds; a fault-free release takes 0.07:

| Fault | Before: first, later release | After | Longest poll, before and after |
| --- | --- | --- | --- |
| Leader hangs | 1.08, 0.07 | 0.48, 0.07 | 4.1, 0.25 |
| Syncs of 2 s | 8.1, 8.1 | 0.46, 0.13 | 4.0, 0.07 |
| Syncs of 8 s | 32.1, 32.1 | 0.43, 0.07 | 15.6, 0.07 |
| No outside path | 14.6, 0.07 | 1.00, 0.10 | 0.03, 0.10 |
| The same, after a shard outage | 9.0, 0.08 | 1.02, 0.15 | 8.4, 0.03 |
| A witness hangs | 0.07, 0.05 | 0.07, 0.08 | 6.0, 0.20 |

In these runs the fault preceded the release by 0.5 s, which could have hidden part of the detection time. With no gap, the hung leader
cost 0.47 to 0.67 s in four runs, and the other rows did not change.

**Choice.** Each detector needs a comparison, not only a timeout.

- *Hung.* A waiting client's long poll switches the followers' detector on, so an idle group pays nothing. The probe is a pre-vote request
  sent to the leader alone, which 0.1.0 also answers. It follows 0.26 s of silence, just above the heartbeat, so a busy leader gets none.
- *Slow disk.* A commit index above the leader's own durable index proves that a quorum synced the same bytes sooner.
- *Isolated.* Leader and followers send the same small request. Comparing a follower's small request with the leader's large delivery
  would move leaders whenever the vendor is busy.
- *Saturation.* A process whose own timers are late cannot judge a peer. Each verdict needs four punctual 20 ms timers in a row.

**Cost.** `benchmarks.fleet_night --nights 4`, 340 sites on 32 cores, three alternating runs: the median night's p99 was 1.06 s (0.95-1.13)
before and 1.11 s (0.96-1.13) after, with no election in 12 nights each. The idle fleet used 0.74 to 0.80 cores, against 0.76 to 0.91.
Asking all four witnesses raised their CPU time from about 1.15 s to 1.35 s a night, of 28 s in all.

**Considered, not built.** Heartbeats every 50 ms during a release would cost about 20 ms of CPU a site, at the measured 450 µs a wake-up.
Missing TCP acknowledgements show a cut-off machine but not a hung process. The load average ignores a container's CPU limit.

**Wrong guesses.**

- The first rollback check waited for a slow witness only after a weak quorum. A halted log then passed its next check without the one
  witness that held the other tree. It now also waits while halted, and after a restart until a new checkpoint commits.
- One monitor for both targets restarted its backoff at every recheck of the witnesses. With a first cap of 4 s, a long shard outage caused
  2,090 requests in 10 minutes, against a limit of 600. Each target now has its own monitor, and its interval grows to 5 minutes.
- Remembering the fastest cosigner is not enough. An idle recheck needs no sync, so it can select the follower with the slow disk. The leader
  now asks followers that have acknowledged the entry.
- The transfer rotated an already rotated list of followers, so members 0 and 1 could hand leadership back and forth.
- Only the auditor was expected to wait for a hung witness. The new fault test showed that a merge spent its whole timeout on one.
- A follower first reported a waiting client whenever a long poll expired. But a client abandons its poll when the leader replies, and
  the follower does not notice. Releases of 0.25 to 0.75 s so moved an idle leader 2 s later: up to 296 elections in a fault-free night
  of 340 sites. Only a repeated poll is reported now.
