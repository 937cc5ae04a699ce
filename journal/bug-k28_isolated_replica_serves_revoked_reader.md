# An isolated replica served a revoked auditor

**Found by.** The docs admitted it, and an independent tester (a model) reproduced it.

**How it showed.** A replica that had missed the revocation, and restarted alone, answered 200.

**Cause.** It learned of rosters only from a leader.

**Fix.** A replica that has had no leader for 3 s reads the mirror from its own end, and enforces the owner-signed rosters there. Refusing
every reader was rejected: audits must read from a lone replica.

A replica that reaches no shard either still serves the entries from before the revocation. It cannot tell that case from an outage without
a revocation, in which it must serve. It also serves them before its first read of the mirror, and so does a restored gate that has a leader
but is not refilled yet.

**Test.** `unit/gate/test_access.py`: `test_isolated_replica_refuses_a_revoked_reader_and_serves_a_valid_one`.
`test_replica_that_has_not_read_the_mirror_refuses_a_revoked_reader` is an expected failure for each of the three open cases.

**Cost.** A replica without a leader sends journalled reads to its shard, at intervals that grow to a minute.
