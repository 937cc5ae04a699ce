# A stop causes a false conflict

**Found by.** An independent tester (a model). It is a regression from the fix of [a stale archive](stale_archive_overrides_delivered_commands.md).

**How it showed.** A gate's backup held an unwitnessed epsilon of 4, and lacked an acknowledged epsilon of 12 and a pause. `gate recover` reported conflicting commands, and the successor had epsilon 4.

**Cause.** `gate recover` first sets a stop for the lost pause. The gate reports a stop as a pause, which differed from the logged state.

**Fix.** The pause state is not compared while a stop is in force.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_unwitnessed_command_of_a_single_branch_is_no_conflict[stop]`.

**Cost.** One more request if the gate is paused. During a stop, undelivered branches that differ only in their pause state are not reported as a conflict.
