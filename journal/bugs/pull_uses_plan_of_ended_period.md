# A pull used the plan of an ended period

**Found by.** An independent tester (a model).

**How it showed.** Until the first release of a new period, the pull gave the former definition's weights.

**Cause.** It ignored the pending plan, which the gate selects once its period is due.

**Fix.** With a pending plan, the pull reads the time from the site's witnesses, and selects the plan as the gate does.

**Test.** `integration/test_adapter_models.py`: `test_pull_uses_the_pending_plan_once_its_period_is_due`.

**Cost.** One request to each witness while a plan is pending.
