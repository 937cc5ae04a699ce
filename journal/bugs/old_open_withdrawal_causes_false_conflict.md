# An open-ended withdrawal of 0.3.0 causes a false conflict

**Found by.** An independent tester (a model). It is a regression from the fix of [a stale archive](stale_archive_overrides_delivered_commands.md).

**How it showed.** `policy withdraw --query tasks` of 0.3.0 timed out, and the gate was backed up. After its restore, the successor was paused and lacked an acknowledged epsilon of 12.

**Cause.** The copy has neither an acknowledgement nor `log_time`, so its `last_window` is unknown, while the gate's withdrawal ends at the logged date.

**Fix.** Such a copy is compared without `last_window`.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_unwitnessed_command_of_a_single_branch_is_no_conflict[old_withdrawal]`.

**Cost.** Such a copy also matches a withdrawal that differs only in `last_window`.
