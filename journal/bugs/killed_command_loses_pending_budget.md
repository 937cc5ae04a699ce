# A command that was killed between its two budgets lost the pending one

**Found by.** An independent tester (a model).

**How it showed.** With a monthly budget pending, `set-budget --epsilon 2` was killed after its first entry. Unless it was repeated in that period, the next one opened without the monthly budget.

**Cause.** A budget that applies at once cancels the pending one, which a second request logged again.

**Fix.** Both commands go in one request, as `command` and `next_command`, and commit in one record. The ledger's rules are unchanged.
The record of an unfinished change, [its confirmation](interrupted_budget_returns_unconfirmed.md) and the field `unlogged_budget`, which no release had, are deleted with their two tests.

**Test.** `test_interrupted_change_keeps_the_pending_budget` in `tests/integration/test_pending_limits.py` failed before the fix.

**Cost.** Such a change needs a leader of 0.6.0, and otherwise changes nothing.

**Review.** An independent reviewer (a model) found the new test stricter than the two deleted ones, whose state can no longer arise.
