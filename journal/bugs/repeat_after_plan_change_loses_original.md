# A repeat after a plan change did not return the original

**Found by.** An independent tester (a model).

**How it showed.** `release --query` exited with 2 for a logged query that the new plan lacks.

**Cause.** The releaser checked the name against the plan, and never asked the gate.

**Fix.** It requests such a query with an empty total, if the ledger shows its release.

**Test.** `integration/test_owner_controls.py`: `test_repeated_release_returns_the_original_of_a_query_that_the_plan_dropped`.

**Cost.** None for queries of the plan.
