# `release` used the plan of a period that had ended

**Found by.** An independent tester (a model).

**How it showed.** The first release of a quarter rejected a file with the pending plan's unit column, which `--dry-run` accepted.

**Cause.** An idle gate opens a period only with the next entry, and `/v1/plan` returned the stored plan.

**Fix.** It returns the pending plan once the period is due.

**Test.** `unit/gate/test_log_time.py`: `test_idle_gate_returns_the_plan_of_the_period_that_is_due`.

**Cost.** None.
