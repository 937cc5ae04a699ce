# A withdrawal of 0.3.0 with a future end causes a false conflict

**Found by.** An independent tester (a model). It is a case that the fix of [an open-ended withdrawal](old_open_withdrawal_causes_false_conflict.md) missed.

**How it showed.** On a site of 0.3.0, `policy withdraw --to` with a future date timed out in a witness outage, and the gate was backed up. Epsilon 12 was acknowledged while the shard was down.
After one restore of the gate, the current `gate recover` reported conflicting commands, and the successor was paused with epsilon 8. With today's date, there is no conflict.

**Cause.** The copy has neither an acknowledgement nor `log_time`, so it keeps its future `last_window`. The gate lists the withdrawal only up to the date of its entry.
`find_conflicting_sequence` ignores that difference only if `last_window` is None. A current gate refuses a future date.

**Fix.** A copy without a date matches a listed withdrawal that is its truncation to any date from that of the last delivered entry on. This replaces the case for an open end.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_unwitnessed_command_of_a_single_branch_is_no_conflict[old_future_withdrawal]`.

**Cost.** None is known.
