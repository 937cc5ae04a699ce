# A recalled trial plan took effect while every report said otherwise

**Found by.** An independent tester (a model).

**How it showed.** The vendor ended a trial whose plan was pending. The review, the audit and `fleet proposals` called the former plan accepted, and the next
period used the trial plan.

**Cause.** They accepted the plan in force, although a pending one superseded it.

**Fix.** Each compares a proposal with the last approved plan only. The review names the pending plan that an approval cancels.

**Test.** `integration/test_pending_limits.py`: `test_proposal_is_compared_with_the_last_approved_plan`.

**Cost.** None.
