# Two timed-out commands cause a false conflict

**Found by.** A developer (a model), from the lead of an independent tester (a model).

**How it showed.** The gate restarted in a witness outage, and commands for epsilon 7 and epsilon 6 timed out. The gate logged the first when the witnesses returned.
Epsilon 12 was then acknowledged while the shard was down. After one restore of the gate, the successor was paused with epsilon 7.

**Cause.** Both commands have one sequence number, so the second overwrites the first in the archive. `find_conflicting_sequence` takes that copy for another branch's.

**Fix.** None was tried. Ignoring an unacknowledged copy would weaken the check for a stale archive. The archive would have to keep every command that it signed for a sequence number.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_two_timed_out_commands_at_one_sequence_number_are_no_conflict` is expected to fail.

**Closed in 0.5.0** by [the successor's statement](../successor-statement.md).
