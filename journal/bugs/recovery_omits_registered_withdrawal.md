# A recovery omits a withdrawal that only the model log holds

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** The gate, its shard, its witnesses and the owner's archive were restored to before a withdrawal, and the auditor had no state. `gate recover` succeeded, the gate sent a withdrawn window, and the audit was proven. The merge deferred the site, and named the command to repeat.

**Cause.** Only a merge compares the model log's withdrawals with the site's log.

**Open.** No fix was tried, because it was reproduced just before the release. The recovery would have to read those withdrawals.

**Test.** `simulation/test_known_restore_issues.py`: `test_recovered_gate_keeps_a_withdrawal_that_only_the_model_log_holds`, a strict expected failure.
