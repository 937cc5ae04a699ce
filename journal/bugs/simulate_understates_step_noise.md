# `plan simulate` understated the noise of a step

**Found by.** An independent tester (a model).

**How it showed.** `step_noise` was 0.085 for a measured 85.

**Cause.** Without a denominator, the forecast divided by the units, and a merge divides by the releases.

**Fix.** It divides as the merge does, and gives 85.4 for a measured 86.4. Its weights are those of algorithm 4.

**Test.** `test_step_without_a_denominator_is_a_mean_over_releases` in `tests/unit/aggregator/test_forecast.py`.

**Cost.** None.
