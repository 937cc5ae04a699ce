# A review stated another byte cap than the approval gave

**Found by.** An independent tester (a model).

**How it showed.** After a smaller plan had kept the former byte cap, `review-proposal` and `plan explain` stated 1,441,440 bytes for a plan whose approval
allowed 144,001,440. For the smaller plan they stated 1,440 bytes, and the approval kept 1,441,440. No release had this bug.

**Cause.** Both explained the plan under the logged budget. Since the fix of `smaller_plan_exhausts_byte_cap`, an approval can log another one.

**Fix.** Both explain it under the state that `predict_approval` returns, from the steps that the approval takes.

**Test.** `integration/test_pending_limits.py::test_review_states_the_byte_cap_that_the_approval_gives`.

**Cost.** None.
