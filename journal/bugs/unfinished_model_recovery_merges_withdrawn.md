# A withdrawn release was merged after an unfinished `model recover`

**Found by.** An independent tester (a model).

**How it showed.** The first shard and the witnesses were restored to before a withdrawal, the model log was emptied, and the gate was down. A second shard was down too, so `model recover` refilled the log and exited with 75. The next merge used the withdrawn release.

**Cause.** An emptied disk has no restore record, and only the command's last step [recorded the restore](withdrawn_release_merged_after_two_restores.md). The log serves merges from the refill on.

**Fix.** The model log records it before the refill. If the log was halted, sites' recoveries also wait for the last step.

**Test.** `test_unfinished_recovery_of_an_emptied_model_log_counts_as_a_restore` in `tests/simulation/test_restored_groups.py`. Before the fix, its merge exited with 0.

**Cost.** After a refill, sites' `gate recover` needs a finished `model recover` of 0.6.0, or `--skip-model-log`. The model log exports `egressgate_is_awaiting_recovery` too, so that raises an alert.
