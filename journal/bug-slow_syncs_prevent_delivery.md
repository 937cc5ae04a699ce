# Syncs of over 5 s prevented every delivery, and of over 64 s every election

**Found by** an independent tester (a model).

**How it showed.** With syncs of 9 s on all gate replicas, a release was logged, but not delivered in 400 s. With syncs of 70 s, twelve terms elected no leader in 1,100 s.

**Cause.** Each attempt of a delivery starts with a sync of the send journal, inside the call's timeout of 5 s. An election takes two syncs, and its timeout stopped at 128 s.

**Fix.** A delivery's timeout is at least twice the time of the journal's last sync, including one that the previous timeout cut short. That release then took 64 s.
After its last doubling, the election timeout is at least four times the sync of the member's last vote. Both count a sync for at most 300 s.

**Test.** `test_release_is_delivered_if_every_sync_exceeds_the_call_timeout`, and `test_leader_stays_if_every_disk_is_equally_slow` with 70 s.

**Cost.** None with syncs of under 2.5 s. After a slow sync, the next delivery reports a silent shard later. The syncs of abandoned attempts still run, so a new attempt may wait for four of them.
