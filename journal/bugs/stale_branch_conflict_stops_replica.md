# A conflict with a former leader stopped a replica

**Found by.** An independent tester (a model).

**Symptom.** Five replicas were restored to backups from before a recovery, one of them early. Once all logs agreed, that one exited with `log-matching`.

**Cause.** It could not check its conflict with the leader while a member was down, and kept the error. The check before its next election raised it.

**Fix.** Each check consumes the conflict. A leader that still conflicts causes another with its next heartbeat.

**Test.** `test_unchecked_conflict_with_a_former_leader_stops_no_member`.

**Cost.** None known.
