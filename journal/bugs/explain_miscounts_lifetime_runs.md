# `plan explain` miscounted the runs under a lifetime cap

**Found by.** An independent tester (a model).

**How it showed.** With a higher budget pending, it said that the cap leaves 32 runs. The gate admitted 2.

**Cause.** It had its own forecast, which used the present period's charges for all periods, and began on that period's first day.

**Fix.** It applies the plan and the budget to a copy of the ledger, and calls `count_lifetime_runs`, as the audit does.

**Test.** `tests/unit/owner/test_lifetime_runs.py` compares the figure with what the ledger admits. It failed without the fix.

**Cost.** None.
