# A model log repeated a passed rollback check before it listed versions

**Found** by an independent tester (a model), on real processes. It was a regression of [another fix](restored_model_log_serves_old_version.md).

**Symptom.** The model log had rebooted and passed its rollback check. Later, its leader restarted while two witnesses were down.
`model list` then exited with 75, where 0.3.0 answers.

**Cause.** Only a checkpoint's record showed later leaders that the check had passed, and none was committed before the next entry.

**Fix.** After an election without a verified majority, the model log's leader commits its first witnessed checkpoint even if the size is unchanged.
Every replica, also one of 0.3.0, applies that record as a no-op.

**Test.** `test_passed_rollback_check_lets_later_leaders_list_versions`.

**Cost.** One Raft record after each such election. No format changes. Speed was not measured.
