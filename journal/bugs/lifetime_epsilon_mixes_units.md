# An audit stated epsilons for a unit that they did not protect

**Found by.** An independent tester (a model).

**How it showed.** After the plan's unit changed from `task_id` to `contract_id`, the page and `budget` gave the earlier quarter's epsilon and the lifetime
epsilon for each contract. One contract had moved a count by 2,000 at a sigma of 6.5.

**Cause.** Periods had no unit, so every figure was labelled with the present one.

**Fix.** Each period and the lifetime loss have `privacy_units`. If they differ from the present unit, the page names each period's, and the page and the text
say what the lifetime loss protects. A sum over several units is stated to be no guarantee.

**Test.** `tests/unit/audit/test_lifetime_figures.py`: `test_no_epsilon_is_stated_for_a_unit_that_it_does_not_protect`. It failed without the fix.

**Cost.** New fields in the JSON report.
