# A merge divided by another count than the plan names

**Found by.** An independent tester (a model).

**How it showed.** A plan had a second, much noisier count with the denominator's definition, and the step was divided by that one.

**Cause.** Algorithm 2 takes the last count of a definition. Algorithm 3 takes the least noisy, but was recorded only for a repeated update, and still screened by the last.

**Fix.** Algorithm 4 screens and divides by the least noisy count, which has the same true value as the named one. A merge that requests algorithm 2 records 3 for a repeated count too.

**Test.** `test_least_noisy_release_of_a_count_is_the_denominator` in `tests/unit/lineage/test_merge.py`.

**Cost.** None known.
