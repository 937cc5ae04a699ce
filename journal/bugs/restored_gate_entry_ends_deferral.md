# A restored gate's entry ends the deferral that protects a lost withdrawal (open)

**Found by.** An independent tester (a model).

**How it showed.** The gate, the witnesses, the shard and the model log were restored from `node backup` to before a withdrawal. After `model recover`, the owner ran `policy pause`, and a merge before `gate recover` used the withdrawn release. Without the pause, the merge deferred the site.

**Cause.** A merge takes [any later checkpoint](withdrawn_release_merged_after_two_restores.md) as the gate's confirmation. A gate that [waits for its recovery](restored_gate_releases_before_recovery.md) still delivers stops, commands and period entries, and only the owner's archive has the withdrawal.

**Fix.** None yet. Holding the gate's deliveries until the recovery would also hold its new withdrawals and revocations, so that was not tried. The delivery could instead say that the gate is unrecovered, which the shard would have to store.

**Test.** `test_entry_of_an_unrecovered_gate_ends_no_deferral` in `tests/simulation/test_known_restore_issues.py` is expected to fail.
