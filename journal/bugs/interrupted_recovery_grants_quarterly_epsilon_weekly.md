# An interrupted recovery granted a quarterly epsilon each week

**Found by.** An independent tester (a model). It was a regression of [the fix for a pending budget](interrupted_recovery_drops_pending_budget.md). No release had it.

**How it showed.** Epsilon 1 a week was in force, and 8 a quarter was pending. On 2027-03-30, `gate recover` was killed after the successor started. That had epsilon 8 a week.

**Cause.** The first budget had the newest limits, and the length of the period that ends last. A week can end after its quarter.

**Fix.** That change is undone. A weekly length that only another branch had also got the newest limits, and is now ignored. That adds no budget:
on that branch, a longer period would have followed the week with its full cap.

**Test.** `test_successor_does_not_grant_a_quarterly_epsilon_weekly` in `tests/unit/owner/test_session.py`.

**Cost.** The earlier bug is open again.
