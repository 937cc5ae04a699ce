# A slow leader transferred to a follower of 0.3.0 that could not do without it

**Found by.** An independent tester (a model). No release had this bug.

**Symptom.** An upgraded leader had syncs of 4 s, one follower was down, and the other ran 0.3.0. Two releases timed out after 60 s each, with 24 elections.
Five replicas with two down and a slow follower had 23. Three replicas of 0.3.0 had none, and delivered in 13 s.

**Cause.** The leader guesses that silent followers are up, and [relies on its successor to check](slow_leader_without_successor_elects.md).
Version 0.3.0 starts its election at once.

**Fix.** Before a transfer on that guess, the leader asks the possible successors for an entry report, which 0.3.0 cannot give. The scripts deliver in 13 s, with no election.

**Test.** `test_follower_of_0_3_0_succeeds_a_slow_leader_only_after_a_commit_without_it`.

**Cost.** One round trip before such a transfer. Beside a follower of 0.3.0, a slow leader that is also partitioned stays, as in 0.3.0.
