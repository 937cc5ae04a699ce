# A discarded backup counted as disk damage

**Found by.** An independent tester (a model).

**How it showed.** A replica that was restored from before a recovery had `raft_damage_detections_total` 1, which fires `EgressgateStorageDamage` for an intact disk.

**Cause.** Every loss of verification incremented the counter, including that by the discard of an abandoned branch.

**Fix.** Only a damaged entry or vote file increments it. An unrepairable entry counts once, not twice.

**Test.** `test_discarded_branch_is_not_counted_as_damage`.

**Cost.** The discard shows only as a warning in the replica's log, and in the files with the suffix `.abandoned-N`.
