# A log that had replaced merged entries was never merged again

**Found by.** A reviewer (a model), from reading. It is now reproduced.

**How it showed.** After a merge, the gate, the witnesses and the shard were restored, and the gate logged other entries. `gate recover --accept-branch` started a successor, but each merge deferred the site with `usage-root`, and audits failed.

**Cause.** A merge extended its cursor in the ended generation by the mirror's leaves, which belong to another branch.

**Fix.** If the whole mirror of an ended generation matches its witnessed root and does not extend the cursor, the range of that generation stays empty. The successor has repeated its withdrawals.
[A gate that was restored from a backup](restored_gate_releases_before_recovery.md) also logs no release before its recovery.

**Test.** `test_merge_uses_the_successor_of_a_log_that_replaced_merged_entries` in `tests/simulation/test_restored_groups.py`. Before the fix, its steps ended with that deferral.

**Cost.** The other branch's releases are charged and never merged. Each merge reads that generation whole. New entries of any other ended generation are read twice.

**What remains.** Audits report `usage-root` for the earlier version. A vendor's false root gives the auditor the same bytes, and log format 3 has no entry in which the owner could adopt that tree.
[A later fix](audit_rejects_accepted_merged_branch.md) names that tree in the successor.
