# `model recover` on a complete log deferred a closed site for good

**Found by.** An independent tester (a model).

**How it showed.** A site released and closed. One replica of its shard was restored or down, and the operator ran `model recover`. Each later merge exited with 75 and said that the model log was restored.

**Cause.** The command [recorded a restore](withdrawn_release_merged_after_two_restores.md) at the time of each run, and a closed site logs no later entry.

**Fix.** Only an election without a verified majority can lose records. The check that follows each one now stores its time, and `model recover` dates the restore to the newest. A repeated run changes nothing.

**Test.** `test_recovery_of_a_complete_model_log_defers_no_site` in `tests/simulation/test_restored_groups.py` failed before the fix.

**Cost.** The setting `restore/1`, which no release had, has another value.

**What remains.** A reboot of most replicas looks like a snapshot, so a later `model recover` counts it. [One restored shard replica](shard_snapshot_hides_lost_withdrawal.md) no longer defers a site.
