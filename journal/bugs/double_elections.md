# Five replicas spent two terms on one election

**Found by.** The simulator.

**Symptom.** The simulator's `paths` seeds 4005525, 4011727 and 4053299 had two elections, where at most one is promised.

**Cause.** A successor needed the vote of its slow leader, two members won a pre-vote together, or a pre-vote counted on a slow disk.

**Fix.** A successor first asks who answers, a grant excludes other candidates for 50 ms, and no member grants during a write.
[Failure detection](../raft-failure-detection.md#elections-that-elected-nobody) has the numbers and the wrong guesses.

**Test.** The first six tests of `tests/unit/raft/test_elections.py`. The seeds pass too, which proves little,
because any change to the protocol changes what a seed draws. So their original faults were replayed under 60 seeds each:
0.3.0 failed 38 of 180 runs, and the fixed version none.

**Cost.** About one more sync in an election of five replicas.

The four pinned seeds had been replaced by a test of [one seed's faults](slow_follower_delays_partitioned_leader.md). An independent tester (a model) agreed that

it is stricter for that seed, but it covers none of the other three, so the pinned seeds now run beside it.
