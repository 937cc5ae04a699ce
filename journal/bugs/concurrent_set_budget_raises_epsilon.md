# Overlapping commands raised epsilon unconfirmed

**Found by.** An independent tester (a model).

**How it showed.** Commands for epsilon 1 and 7 were both compared with 8, and logged in that order.

**Cause.** The comparison and the signature used two reads of the policy. So did `approve-plan`.

**Fix.** The change is built and compared again on the ledger whose sequence number is signed. A weakening that was not confirmed ends the
command with exit code 2.

**Test.** `integration/test_owner_controls.py`: `test_stale_or_refused_budget_change_logs_nothing` and
`test_plan_that_was_compared_with_a_stale_policy_is_not_logged`.

**Cost.** None.

**Review.** An independent tester (a model) saw the test of `approve-plan` fail without the second comparison.
