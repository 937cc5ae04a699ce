# Syncs of over 5 s prevented every delivery, and of over 64 s every election

**Found by** an independent tester (a model).

**How it showed.** With syncs of 9 s on all gate replicas, a release was logged, but not delivered in 400 s. With syncs of 70 s, twelve terms elected no leader in 1,100 s.

**Cause.** Each attempt of a delivery starts with a sync of the send journal, inside the call's timeout of 5 s. An election takes two syncs, and its timeout stopped at 128 s.

**Fix.** A delivery's timeout is at least twice the time of the journal's last sync, including one that the previous timeout cut short. That alone
got a release to the shard with syncs of 70 s, but its receipt was not committed in 1,300 s: the attempts' syncs queued before the Raft log's. So attempts now share syncs.
The release then took 55 s with syncs of 9 s, and 528 s with 70 s.

After its last doubling, the election timeout is at least four times the sync of the member's last vote. Both count a sync for at most 300 s.
In virtual time, groups of three and five now elect a leader with syncs of 70 and 100 s, and did not before. A real run of 1,150 s still ended without one.
A longer one elected a leader after 1,332 s, in term 14: the restarted member started a term after each sync, until its own timeout had doubled often enough.

**Test.** `test_release_is_delivered_if_every_sync_exceeds_the_call_timeout`, `test_concurrent_requests_share_a_sync_that_began_after_their_records`, and `test_leader_stays_if_every_disk_is_equally_slow` with 70 s.

**Cost.** A lock for each sync; not measured. After a slow sync, the next delivery reports a silent shard later.
