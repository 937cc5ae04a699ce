# A lifetime cap was stated at a pending delta

**Found by.** An independent tester (a model).

**How it showed.** With delta 1e-3 pending, `--lifetime-epsilon 4` admitted epsilon 5.37 at the present delta.

**Cause.** The cap took the delta of the newest budget.

**Fix.** It takes the lower of the present and the next delta, so its epsilon holds in both periods. The present delta alone would have weakened `--delta 1e-9
--lifetime-epsilon 4`.

**Test.** `unit/audit/test_limit_changes.py`: `test_lifetime_cap_has_the_lower_delta`.

**Cost.** A cap that is already logged keeps its delta.
