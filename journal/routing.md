# Routing around broken paths, instead of electing

**Problem.** Version 0.2.0 answered each broken path with a transfer of leadership ([leader-handover](leader-handover.md)). A leader that
refused the owner's connections was never reported, so `policy pause` timed out and the next release left. With a client that missed one
replica and a vendor that missed another, two detectors moved the leader back and forth.

**Options.**

1. *Routing.* A follower forwards a client's request to the leader, and sends the leader's request to the vendor.
2. *Best leader.* The leader collects what each member reaches, and one pure function picks the successor.

`python -m benchmarks.alternatives.best_leader` runs both on the production gate in virtual time, with the same call schedule. Each cell is ten
trials of a release and then an auditor's current head, with the most elections that a trial had in one minute.

| Case | Routing: median and worst, s | Elections | Best leader: median and worst, s | Elections |
| --- | --- | --- | --- | --- |
| No fault | 0.02, 0.02 | 0 | 0.02, 0.02 | 0 |
| The leader refuses the releaser | 0.02, 0.02 | 0 | 0.04, 0.04 | 1 |
| The releaser misses the leader | 0.22, 0.22 | 0 | 0.24, 0.24 | 1 |
| The auditor misses the leader | 0.22, 0.22 | 0 | 0.23, 0.24 | 1 |
| The leader misses the vendor | 0.22, 0.22 | 0 | 0.44, 0.45 | 1 |
| The leader misses the shard | 0.58, 0.58 | 0 | 0.45, 0.73 | 1 |
| The releaser misses the leader, and a follower the vendor | 0.22, 0.22 | 0 | 0.46, 0.46 | 1 |
| The same with both followers | 0.22, 0.22 | 0 | None in 60 | 26 |
| The releaser, the auditor and the vendor each miss another replica | 0.22, 0.22 | 0 | 1.21, 1.21 | 2 |
| One follower alone reaches the witnesses, and the other the shard | 0.74, 2.98 | 0 | None in 60 | 2 |
| One shard replica is cut off | 0.22, 0.22 | 0 | 0.22, 0.22 | 0 |
| A firewall forgets its connections to the vendor | 0.22, 0.22 | 0 | 0.22, 0.22 | 0 |
| The vendor is busy for 1 s | 1.02, 1.02 | 0 | 1.02, 1.02 | 0 |
| The leader hangs | 0.52, 0.52 | 1 | 0.52, 0.52 | 1 |

**Choice.** Routing. An election helps only if one member has every path, and two rows have no such member. A new leader must hear from the
witnesses before it delivers, so it cannot even do the steps in turn. Holding a new leader for 0.5 s, as in the table, or the old one for 3 s
failed the same two rows. The alternative has the better median in one row, because it probes all paths at once, whereas a call tries them in turn.

Routing has two costs. Totals can pass through a follower's memory, which could already receive them from a client. And a releaser of 0.2.0
states no serials, so leadership must move for it ([upgrade-check](upgrade-check.md)).

**What the simulator and the tests corrected.**

- A follower first returned the leader's reply at once. Its own next reply could then show a smaller checkpoint, which broke P5 in 10 of 100
  seeds. It now applies the leader's entries before it replies. One seed in 1,500 showed the reverse: a leader with a slow disk had applied
  less than the follower. Each now waits for the other's index.
- A client's hedge reaches the leader as up to three concurrent copies, and a second stop drops the pause that the first is holding. Identical
  writes now share one run. Reads do not, because a read that joined an earlier one would not be linearizable.
- One count of failures for each path let a witness's reply clear the path to the shard, which cost the next release 0.2 s. A leader now remembers
  the relay that last reached each server.
- Trying every path in every retry made 1,447 requests in ten minutes of a shard outage, against a limit of 600. A retry now tries one path to each
  server, the one that failed longest ago.
- The only member with a path to the vendor may be cut off from the leader alone, so a second follower passes the request on. The first
  rule did that for any follower that lagged. The slower of two healthy followers always lags, and its requests then failed at a follower that
  cannot relay. The rule now needs unanswered heartbeats.
- One crawling path looked like an overloaded server, so the delay doubled for every later candidate, and 2 of 1,200 seeds never reached the only
  working one. An attempt that has no connection loads no server, and no longer adds to the delay. One seed in 8,500 then
  stalled in the same way behind dead followers, which had reported no progress at all.

**The slowest seeds.** Of 2,000 `paths` seeds, 39 first releases and 16 second ones took over 5 s.

| Cause | Cost | Change |
| --- | --- | --- |
| A slow leader was cut off from a follower, so no entry committed without its own sync, and it never counted as slow | 12 s for every release | Silent followers count towards the majority that may do without it. The successor's probe then decides |
| A crawling path or one "busy" reply counted as an overload | 3 s for each further path | The call schedule tells a lost path from a slow server, and waits for heartbeats |
| A hung relay never counted as lost, and lengthened the later delays | 2.0 s for two such relays, against 0.9 s | A relay that reports nothing for 0.2 s is lost |

Of 5,000 new seeds, 25 first releases and no second one now take over 5 s, and the slowest 7.8 s. All 25 have a fault that was added meanwhile: paths that also
lose their first new connection. A leader of five then tries 15 paths to the shard, for 0.3 s each, before it repeats one. The bound of 15 s follows from that search.

**The shard's peer rounds** stay outside `run_call`. A round asks every peer once, never repeats a request, and also ends on the replica's own sync.
Its fan-out is ten lines, and `run_call` would need two more options for it.
