# An equal last bootstrap command hides a conflict

**Found by.** An independent tester (a model). It is a regression from the fix of [a long log](long_log_times_out_recovery.md).

**How it showed.** A recovery with a stale archive started a successor with epsilon 8. After a full restore, it was repeated with the current archive, which had epsilon 2.
The gate was then restored to the first successor. The next one had epsilon 8, was not paused, and released.

**Cause.** `is_last_command_shared` compared only the last command of the bootstrap. Both ended with the same `approve-plan` note, which does not commit to earlier commands.

**Fix.** If the last command has no acknowledgement, every command up to it is compared.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_equal_last_bootstrap_command_does_not_rule_out_a_conflict`.

**Cost.** The request reads up to one page of entries instead of one entry. A bootstrap that exceeds a page gets the full comparison.
