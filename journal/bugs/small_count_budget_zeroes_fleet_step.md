# One noisy count made the fleet's step zero

**Found by.** An independent tester (a model).

**How it showed.** One of five sites gave its count the weight 1e-6. The step was zero, and all releases were used up.

**Cause.** A site's weight ignored the noise of its count. That noise then dominated the divisor, and hid the evidence of data.

**Fix.** Algorithm 4 adds the count's variance to the site's noise. That is not enough where wide vectors are as noisy as the count, so the evidence is also measured
on the counts weighted by inverse variance, and the greater value applies.

**Test.** `test_one_noisy_count_does_not_cancel_the_step` in `tests/unit/lineage/test_pooling.py`.

**Cost.** Two tests for data at most double the chance, 0.13%, that empty tables move the model at all.
