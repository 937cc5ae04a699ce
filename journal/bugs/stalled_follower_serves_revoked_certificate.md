# A follower with a hung disk served a revoked certificate

**Found by.** An independent tester (a model).

**How it showed.** 20 s after `roster revoke-certificate auditor`, a follower whose syncs blocked still returned its log and its send journal to the old
certificate.

**Cause.** One successful check counted for as long as the replica knew a leader, and a check that did not finish let the request through.

**Fix.** A read needs a check that began at most 1 s before it, and the command waits that long before it succeeds. A check reads the chain of a replica
majority, or else asks a witness quorum or the shard. A replica counts once it has caught up with a complete log since its start. A first version waited until
the replica had applied the leader's commit index: with slow disks, that stalled the audits of 10 in 600 `paths` seeds for over 5 s. An answer of witnesses or a
shard that it shows to be replaced does not count. Without a check, the reply is 503. A leader confirms its leadership before it repeats a stored release. The
background reads of an isolated replica are gone.

**Test.** `unit/gate/test_access.py`: `test_follower_with_a_stalled_disk_does_not_serve_a_revoked_reader` and
`test_started_replica_serves_its_journal_only_after_a_check`, which fail without the fix. The latter replaces a test that required a journal from a replica that
reaches nobody. `test_every_replica_of_a_healthy_gate_serves_readers_without_the_vendor` bounds the cost.

**Cost.** Availability: a replica that reaches neither a majority nor the vendor within 1 s serves no audit. While a majority runs 0.5.0, or the leader has
since the replica's start, it needs the vendor. Speed: one round between the replicas for each second of reads and for each repeated release, and 1 s for each
revocation of a certificate.
