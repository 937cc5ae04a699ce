# A query without a release could not be withdrawn

**Found by.** An independent tester (a model).

**How it showed.** `policy withdraw --query` exited with 2 for a planned query, which then left.

**Cause.** The check for misspelt names knew only released queries.

**Fix.** It also accepts the queries of the approved and the pending plan.

**Test.** `integration/test_owner_controls.py`: `test_planned_query_without_a_release_can_be_withdrawn`.

**Cost.** None.
