# A successor forfeits a period that has never opened

**Found by.** An independent tester (a model).

**How it shows.** With `--period year` pending for 2027-04-01, a successor on 2027-02-20 refuses every release until 2028-01-01.
After a yearly period has ended with quarters pending, it forfeits a second year. Version 0.3.0 has it.

**Cause.** The successor takes the budget whose calendar period ends last, among all budgets, including those that cannot have opened the current period.

**Open.** An attempt counted only the lengths that could follow the gate's log or its delivered prefix, and logged the newest budget after the successor's start.
It [refunded a lost year](diverged_successor_refunds_lost_year.md), and [dropped a pending lower budget](interrupted_recovery_drops_pending_budget.md)
if the recovery was interrupted. Both release more than the owner allowed, while this bug only refuses releases, so the attempt was undone.

**Test.** Three cases of `test_successor_forfeits_only_a_period_that_can_be_open` in `tests/unit/gate/test_owner_recovery.py` are expected to fail.

**Closed in 0.5.0** by [the successor's statement](../successor-statement.md).
