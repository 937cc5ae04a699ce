# A regained branch was charged at the surviving log's budget, without a warning

**Found by.** An independent tester (a model).

**How it showed.** Restored witnesses listed a branch on which the owner had raised the budget. No source had that command, and the cap counted 9% of what had left.

**Cause.** A witness lists only sizes and roots, so that spend cannot be known. Nothing said so.

**Fix.** Under a lifetime cap, audits warn of `lifetime-understated` once such a charge is logged, and call the spend a lower bound.

**Test.** `test_regained_branch_beyond_the_gate_is_charged_as_a_lower_bound`.

**Cost.** The warning is permanent.
