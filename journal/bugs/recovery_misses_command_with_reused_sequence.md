# A recovery missed a command whose sequence number the restored gate had used

**Found by.** An independent tester (a model).

**How it showed.** The gate was restored to an unwitnessed `set-budget --epsilon 7`, and everything else to before the acknowledged `--epsilon 2` with the same number. `gate recover` called the log complete.

**Cause.** The archive and the log were compared by sequence number.

**Fix.** The command asks the leader whether the log has the tree of the archive's last acknowledgement (`/v1/compare-tree`). Every other command compares the text of the last acknowledged command, and names `gate recover` if it differs. `policy show` reports `is_command_lost`. The forfeit counts the archive's budgets from the first differing command on.

**Test.** The case `sequence-number-is-reused` of `tests/simulation/test_recovery_sources.py`.

**Cost.** One more request in each command of the owner. A leader of 0.5.0 lacks the endpoint, so a recovery through it detects only a tree that is at least as large as the log.
