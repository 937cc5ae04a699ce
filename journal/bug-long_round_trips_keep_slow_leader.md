# Long round trips keep a leader with a slow link

**Found by** an independent tester (a model). The bug is open. No earlier release had it.

**How it shows.** With round trips of 200 ms between the replicas, the leader's uplink drops to 1.5 Mbit/s right after a release of 2 MiB. During the next one, a `policy pause` took 21 and 24 s.
On 0.3.0 it took 2.9 s. With 65 s between the releases, it took 7, 21 and 21 s.
With round trips of 80 ms, it sometimes takes just over 5 s, and once in 16 runs it took 40 s. Some of these runs had a probe that started 0.26 s later.

**Cause.** TCP's slow start makes the first release's frame count as slow, so [the followers' probe](bug-distant_followers_keep_slow_leader.md) does not run again for 60 s.
Why the leader also stayed in two runs after 65 s, and in the one with 80 ms, is not known.

**Attempt.** A hold-down of 5 s, with 6 s between the releases, left 3.9, 5.9 and 8.4 s. It would also let a wrong verdict restart a transfer repeatedly, so it was dropped.

**Test.** One case of `test_slow_leader_is_replaced_after_an_earlier_slow_start` is expected to fail.
