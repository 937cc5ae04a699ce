# Plain weighting had an undocumented floor

**Found by.** An independent tester (a model).

**How it showed.** With one tiny budget, the step of `weighting = "plain"` was not the sum of the vectors divided by the sum of the counts.

**Cause.** It shared the division of the variance weighting, whose divisor is at least three standard deviations.

**Fix.** Algorithm 4 divides plainly, and takes no step if the counts sum to exactly 0. The floor applied only where the divisor was mostly noise, so it bounded a step that
was already unreliable. `plain` exists as a baseline that users can recompute, and the default weighting keeps its floor.

**Test.** `test_plain_merge_divides_by_the_sum_of_the_counts_however_noisy` in `tests/unit/lineage/test_merge.py`.

**Cost.** If the summed count is within its noise of zero, a plain step can have any length and sign.
