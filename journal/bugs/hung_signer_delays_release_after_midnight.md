# A hung signer stalled releases after midnight

**Found by.** An independent tester (a model). No release had this bug.

**Symptom.** Just after midnight, one witness was paused and another was 3 minutes slow. A release exited with 75 after 60 s, where 0.3.0 took 0.7 s.
The same faults on two followers delayed it by 5 s.

**Cause.** A round waits for [witnesses](slow_witness_clock_blocks_period.md) and [replicas](one_slow_clock_voids_withdrawal.md) that have one
date. Only the timeout of the whole call limited that wait.

**Fix.** Once a quorum is within tolerance, the round waits at most 1.5 s for the date. Both releases then took about 2.5 s.

**Test.** `test_hung_signer_and_a_slow_clock_do_not_stall_a_release_after_midnight`.

**Cost.** A signer that is over 1.5 s later than the quorum counts as down in that round, so a slow clock can then decide the date,
except [that of a withdrawal](slow_clock_beside_stopped_replica.md).
