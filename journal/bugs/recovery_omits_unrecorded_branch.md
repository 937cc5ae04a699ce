# A recovery omits a branch that no source holds

**Found by.** A reviewer (a model), from reading. It is now reproduced.

**How it showed.** The site released, and neither an audit nor a merge followed. The gate, the witnesses and the shard were restored. `gate recover` called the log complete, the lifetime spend lacked the release, and its window was noised again.

**Cause.** Every party holds the same bytes as if the site had been idle since the backup.

**Fix.** None. Asking every shard finds nothing, because the only shard was restored. The [restore records](restored_gate_releases_before_recovery.md) could show that all three groups were restored, and the recovery could then forfeit every period since.
That was rejected on paper: it charges each idle site of a restored fleet, a successor must name a checkpoint that nobody has, and the vendor could exhaust a lifetime cap by claiming a restore.

It was then tried in the simulator, with a gate that halts in each recovery from `node backup`, and a successor that names its own last checkpoint. The window was not noised again, and the spend was covered.
But the same steps without the release gave the same successor: an idle site lost the six weeks that were left of its quarter. A source that could tell the two apart would be the surviving source that the bug lacks.
So each rule either has this bug, or forfeits a period after every restore of a whole fleet, also from current backups. That was not adopted. The manual instead says to audit regularly, because the auditor's state is such a source.

**Test.** `test_recovery_counts_a_branch_that_no_source_holds` and `test_recovered_gate_noises_no_window_that_no_source_holds` in `tests/simulation/test_known_restore_issues.py` are expected to fail.

**Cost.** None.
