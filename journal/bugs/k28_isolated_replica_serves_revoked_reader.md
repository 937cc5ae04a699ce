# An isolated replica served a revoked auditor

**Found by.** The docs admitted it, and an independent tester (a model) reproduced it.

**How it showed.** A replica that had missed the revocation, and restarted alone, answered 200.

**Cause.** It learned of rosters only from a leader.

**Fix.** A replica that has had no leader for 3 s reads the mirror from its own end, and enforces the owner-signed rosters there. Refusing
every reader was rejected: audits must read from a lone replica.

That left a shard outage, the first seconds after a start, and a restored gate. So a read now also makes a replica ask the witnesses, or
else the mirror, and waits up to 1 s for them. That happens after each start until it succeeds, and at most once a second without a leader.
A read of the send journal does not wait. When it did, an audit skipped the journal of a follower without a path to the vendor, which
`test_releaser_misses_the_leader_while_replicas_miss_the_vendor` caught.

**[Undecidable](../undecidable-isolated-replica.md).** A replica that gets no answer in that second serves the entries from before the revocation. It cannot tell that case from
an outage without a revocation, in which it must serve.

0.6.0 [refuses instead](stalled_follower_serves_revoked_certificate.md).

**Test.** `unit/gate/test_access.py`: `test_isolated_replica_refuses_a_revoked_reader_and_serves_a_valid_one`, and
`test_replica_that_has_not_read_the_mirror_refuses_a_revoked_reader`, whose `vendor-outage` is an expected failure.

**Cost.** A replica without a leader sends journalled reads to its shard, at intervals that grow to a minute. A follower's first read
waits for one round trip to the witnesses. Releases are unaffected.
