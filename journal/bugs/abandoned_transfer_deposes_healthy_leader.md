# A cancelled transfer later deposed a healthy leader

**Found by.** An independent tester (a model).

**Symptom.** After one slow sync with a follower down, a release that was forwarded 10 s later caused an election.

**Cause.** A successor kept its list of reachable members for the whole term, and added the reply to any later probe of its leader.

**Fix.** The list expires after one election timeout, and a probe of the leader clears it.

**Test.** `test_cancelled_transfer_starts_no_election`.

**Cost.** None expected; not measured.
