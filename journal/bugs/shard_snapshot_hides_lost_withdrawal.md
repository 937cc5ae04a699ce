# A merge trusted a shard's disk snapshot, and distrusted one restored replica

**Found by.** An independent tester (a model). Both were known issues. The two variants below were leads.

**How it showed.** The model log and a disk snapshot of a shard were restored to before a witness override, and a merge used a withdrawn release. After a restore of the model log and of one shard replica from `node backup`, a retired site stayed deferred for good.

**Cause.** A merge asked each replica whether it had started from `node backup`. That says nothing about a loss: a snapshot has no record, and one replica's restore loses nothing. Emptying the replica also removed its record, and a slow clock backdated it.

**Fix.** A loss needs a majority that is unverified at once. The first such replica to catch up stores the time in `loss-time` before it counts in any majority, and each later catch-up copies it (`shard/loss_record.py`).
The time is no earlier than the replica's newest entry. Asking every witness group about the site was rejected on paper, because an override can name the site's own witnesses.

**Test.** `test_merge_defers_a_disk_snapshot_of_a_mirror_that_predates_an_override`, also with a slow clock and with replaced disks, and `test_restore_of_one_shard_replica_defers_no_retired_site`, in `tests/simulation/test_restored_groups.py`.

**Cost.** A replica cannot tell a snapshot from a reboot. So after a restore of the model log, a reboot of most of a shard also defers its sites until their next release or command. Each catch-up has one more call for each peer, and at most a few syncs.

**Beside it.** The new call changed the simulated timing, and two tests failed that depended on a race. One showed that a search for a lost file kept a peer's partial copy for ten minutes; that search now ends its transfer.
`test_site_above_the_rule_limit_stops_no_retention_and_no_merge` needed three concurrent proofs to arrive before any was replicated, and now stores their results on the three replicas itself.
