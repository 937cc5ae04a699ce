# A recovery ignored the entries in the auditor's state

**Found by.** An independent tester (a model).

**How it showed.** The gate, the witnesses and the shard were restored together. `gate recover` called the log complete, audited releases were noised again, and 1.77 times the lifetime cap left.

**Cause.** The command opened the auditor's state, but used only its rosters.

**Fix.** `owner/evidence.py` compares each audited generation with the log by digest. A checkpoint that the log lacks halts it, so a successor starts. Rosters that only the auditor has extend the archive, up to the last whose owner key is at hand.
A copy that contradicts the gate, a shard or the witnesses is another branch, and the successor charges its releases. A state that cannot be read ends the command with 75, after the stop is repeated.

**Test.** The cases `only-the-auditor-has-releases`, `only-the-auditor-has-a-roster`, `only-the-auditor-has-a-successor`, `auditor-has-a-shorter-branch`, `witnesses-contradict-the-auditor` of `tests/simulation/test_recovery_sources.py`.
The `admin` oracle now counts audited releases, and the simulator `admin-recovery` draws such restores.
Two tests relied on a recovery that ignores this state: the planted defect `repeated-command-is-not-archived`, and `test_lifetime_cap_changes_after_the_auditor_saw_another_roster_branch`. Both now remove it first.

**Cost.** The command holds the auditor's whole copy in memory. A generation that only the auditor has cannot be charged if it follows another roster branch, or an owner key that is lost. The command then exits with 75 until that state is moved away.

**Review.** An independent reviewer (a model) found the tests that first remove the auditor's state as strict as before, and the healing step that moves it away limited to the one message that advises that.
