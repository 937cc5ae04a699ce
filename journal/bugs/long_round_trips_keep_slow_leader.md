# Long round trips keep a leader with a slow link

**Found by** an independent tester (a model). The leader is now replaced, but not always within 5 s. No earlier release had this bug.

**How it showed.** With round trips of 200 ms between the replicas, the leader's uplink drops to 1.5 Mbit/s right after a release of 2 MiB. During the next one, a `policy pause` took 21 and 24 s.
On 0.3.0 it took 2.9 s. With 65 s between the releases, it took 7, 21 and 21 s.
With round trips of 80 ms, it sometimes takes just over 5 s, and once in 16 runs it took 40 s. Some of these runs had a probe that started 0.26 s later.

**Cause.** TCP's slow start makes the first release's frame count as slow, so [the followers' probe](distant_followers_keep_slow_leader.md) does not run again for 60 s.
A second cause is that one probe does not always open the congestion window. The deciding probe of one follower is then late, and that follower goes on trusting the leader, so the other gets no vote.
That may explain the runs after 65 s and the one with 80 ms, which were not reproduced.

**Attempt.** A hold-down of 5 s, with 6 s between the releases, left 3.9, 5.9 and 8.4 s. It would also let a wrong verdict restart a transfer repeatedly, so it was dropped.

**Fix.** No hold-down starts if the probe succeeded, but the leader's frame ended or sped up meanwhile. A verdict and a failed probe still start one. A late deciding probe is repeated twice at most.
These runs had 6 s between the releases, a token bucket of 1.5 Mbit/s on the leader, and a delay in user space, on a busy machine:

| Code | Round trip | Runs | `policy pause` |
| --- | --- | --- | --- |
| Before | 200 ms | 2 | 22 and 23 s |
| Only the change to the hold-down | 200 ms | 6 | 6.3 to 7.5 s, but twice 26 and 34 s |
| Both changes | 0 ms | 2 | 1.1 s |
| Both changes | 80 ms | 4 | 2.4 to 5.9 s |
| Both changes | 200 ms | 10 | 3.6 to 4.2 s in six runs with one term; 6.3 to 8.3 s in four with two or three |
| Both changes | 300 ms | 2 | 7.1 and 9.6 s |

Fast links with 200 and 300 ms had no election in 16 releases. The `paths` and `node` simulators passed 2,000 seeds each.

**Test.** `test_slow_leader_is_replaced_after_an_earlier_slow_start` and `test_late_link_probe_is_repeated_a_limited_number_of_times`.

**Cost.** On equally slow links with long round trips, a follower sends up to four probes instead of two, which took 1.8 to 4.8 s instead of about 1 s. On fast long links, every entry in slow start can be probed.
With all uplinks at 1.5 Mbit/s and round trips of 80 or 200 ms, 12 runs of two releases had 11 elections and one release that exceeded 120 s, against 7 elections and none before. The samples are too small to show a difference.
[Congestion](slow_transfer_deposes_leader.md) causes elections there in both versions.

**Independent check.** An independent tester (a model) compared the fix with the code before it, on a heavily loaded machine:

| Links | Measure | Before (`0df4301`) | After (`bce0fa4b`) |
| --- | --- | --- | --- |
| All equally slow, with round trips of 80 or 200 ms | Runs | 40 | 39 |
| | Elections | 29 | 31 |
| | Mean time of a release | 87.7 s | 87.7 s |
| | Timeouts at 120 s | 0 | 3 |
| Only the leader's is slow, 6 runs each | `policy pause` | 22 to 28 s | 4 to 10 s |
| | Timeouts of a release | 3 | 0 |

The difference in timeouts on equal links is not significant (p = 0.12), but with the runs above it is 0 against 4, so more timeouts are not ruled out. The fix was kept.

**Second fix.** The 50 ms between two members' pre-votes was less than a round trip, so the vote split. The delay now grows by two smoothed round trips.
`test_slow_leader_is_replaced_in_one_term_on_long_links` passes, and `test_leader_is_replaced_in_one_term_on_long_links` failed at 300 ms without the change. It was not measured on real links.

**What remains.** A slow leader still stays within 60 s of a failed probe.
