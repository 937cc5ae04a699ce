# A restored model log gave the operator an old version as the newest

**Found** by an independent tester (a model), on real processes. 0.3.0 has it.

**Symptom.** The model log was restored from a backup that lacked version 2, and started before the witnesses and the shard. The operator's
`model list` and `model pull` exited with 0 and version 1. A site's `model pull` asks the witnesses itself, and exited with 75.

**Cause.** `/v1/versions` refused a halted log, but not one whose rollback check had no answer yet.

**Fix.** It also refuses while the check is pending and an election since the last checkpoint lacked a verified majority. Requiring the check
after every election would stop these reads after a mere process restart during a witness outage.

**Test.** `test_restored_log_lists_no_version_before_its_rollback_check`.

**Cost.** A reboot looks like a restore. So after most replicas reboot, operator commands that read the versions, including `vendor enrol`,
`vendor propose` and `vendor rebuild-registry`, need a witness quorum. Later leaders [inherit a passed check](checked_model_log_blocks_reads_again.md).
An independent tester (a model) confirmed on real processes that `model recover`, a witness override and `node update-roster` still end such an outage.
No format changes. Speed was not measured.
