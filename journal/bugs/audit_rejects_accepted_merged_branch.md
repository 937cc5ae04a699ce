# Audits failed for good after a recovery from lost merged entries

**Found by.** An independent tester (a model). It was a known issue, and the other two forms were leads.

**How it showed.** A restored gate logged other entries at indexes that a version had used. After `gate recover --accept-branch`, each audit failed with `usage-root`, and the lifetime spend could omit the merged branch.
A successor that started for another cause never read the usage records. Without the auditor's key, the command only warned, and ended a restored gate's wait.

**Cause.** A successor names one last checkpoint, and the gate's own was the larger. No entry said that the owner had accepted the merged tree.

**Fix.** Every successor first reads the usage records. If they exceed or contradict the log, it lists their newest tree as a branch charge, which format 3 already has. That needs `--accept-branch`, unless a shard or the auditor holds the tree.
A contradicted tree is charged each period since the last version that the log shares. Audits report the versions up to a listed tree as `usage-lost`. A gate that awaits its recovery keeps waiting until the auditor's key has read the records.

**Test.** `test_successor_names_and_charges_the_merged_entries_that_it_lacks` and `test_restored_gate_waits_while_the_auditor_key_is_missing` in `tests/simulation/test_merged_entries.py`.

**Cost.** A successor reads the model log's entries once more, and may need the option. The charge is an upper bound under the log's budgets. An auditor of 0.5.0 still reports `usage-root`.
