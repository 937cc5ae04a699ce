# A partitioned leader waited for a slow follower

**Found by.** The simulator, in `paths` seed 6037041.

**Symptom.** A leader of five was cut off from two followers, and a third had syncs of 4 s. A release took 12.0 s, against a bound of 10.5 s. The seed later
passed, but only because it drew other faults. With its original faults, all of 40 seeds failed.

**Cause.** Each of the release's three commits needed the slow follower, although the other three followers were a fast majority. The leader
compared only its own disk with the others.

**Fix.** It now compares the slower of its own sync and its commit. While that lags, it does not answer its successor's probe, so there is no election if
the silent followers are down. All 40 seeds deliver within 5 s.

**Test.** `test_leader_whose_quorum_needs_a_slow_follower_is_replaced_only_by_a_faster_quorum` and `test_partitioned_leader_of_five_does_not_wait_for_a_slow_follower`.

**Cost.** One election. With two followers down and a third slow, a futile transfer refuses proposals for up to 1 s in every 4 s.
