# Cancelling a stricter pending delta needed no confirmation

**Found by.** An independent tester (a model).

**How it showed.** Delta 1e-6 replaced a pending 1e-9 without `--yes`, and the audit showed no weakening.

**Cause.** The comparison with a pending budget omitted delta.

**Fix.** One function compares with both budgets.

**Test.** `unit/audit/test_policy_changes.py`: `test_cancelling_a_pending_budget_weakens_only_if_that_was_stricter`.

**Cost.** Audits now flag such changes in stored logs too.
