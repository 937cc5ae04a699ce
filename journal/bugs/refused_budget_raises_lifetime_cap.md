# A refused budget still raised the lifetime cap

**Found by.** An independent tester (a model).

**How it showed.** `set-budget` exited with 3, and the lifetime cap had risen from 10 to 50.

**Cause.** The cap and the budget are two commands, and the first was logged before the second was checked.

**Fix.** Both are checked first, and get consecutive sequence numbers. A higher cap is logged last. If a later command still fails, the
error names what is logged.

**Test.** `integration/test_owner_controls.py`: `test_stale_or_refused_budget_change_logs_nothing`.

**Cost.** None.
