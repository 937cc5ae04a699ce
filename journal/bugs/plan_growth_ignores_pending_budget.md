# A far larger plan needed no confirmation while a generous byte cap was pending

**Found by.** An independent tester (a model).

**How it showed.** Under a tight byte cap, with a generous one pending, a plan 10,000 times as large was approved without `--yes`. A budget ignored a pending
plan in the same way.

**Cause.** A plan was judged only under the budget in force.

**Fix.** That of [the cancelled unit](approval_cancels_pending_unit.md). `review-proposal`, `plan explain` and `plan diff` also state the noise of a deferred
plan under the budget of the next period.

**Test.** `unit/audit/test_limit_changes.py`: `test_plan_is_judged_under_the_pending_byte_cap` and `test_budget_is_judged_under_the_pending_plan`.

**Cost.** None.
