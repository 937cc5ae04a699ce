# Plain weighting had an undocumented floor

**Found by.** An independent tester (a model).

**How it showed.** With one tiny budget, the step of `weighting = "plain"` was not the sum of the vectors divided by the sum of the counts.

**Cause.** It shared the division of the variance weighting, whose divisor is at least three standard deviations.

**Fix.** Algorithm 4 divides plainly, and takes no step if the counts sum to exactly 0. The floor applied only where the divisor was mostly noise, so it bounded a step that
was already unreliable. `plain` exists as a baseline that users can recompute, and the default weighting keeps its floor.

**Test.** `test_plain_merge_divides_by_the_sum_of_the_counts_however_noisy` in `tests/unit/lineage/test_merge.py`.

**Cost.** If the summed count is within its noise of zero, a plain step can have any length and sign.

**Review.** An independent tester (a model) measured the cost in 10,000 draws of 4 values, with a true mean of 0.55 clip norms and equal noise in vector and count.
The 99th percentile of the step's norm, without and with the floor, is 110 and 1.3 for a count of 1 standard deviation, 4.2 and 1.5 for 3, and 1.2 in both cases for 6.
So the floor did limit the damage. The exact quotient stays, because it is the documented function of a baseline that users must choose. Refusing such a merge
would let one site's small query block every plain merge. `algorithm = 3` keeps the floor. `benchmarks.alternatives.merge_weightings` gives the same accuracies for `plain` without it.
