# One site's wide plans stopped every merge

**Found by.** An independent tester (a model).

**How it showed.** One owner approved two definitions of 13 million values. The fleet's merge exited with 2 until that site's releases were discarded.

**Cause.** A tensor that did not fit failed the whole merge.

**Fix.** Its sites are deferred, one definition at a time, starting with the one that has the fewest sites and then the most bytes. The merge fails only if no release remains.

**Test.** `test_site_whose_tensors_do_not_fit_leaves_the_space_to_another` in `tests/unit/aggregator/test_final_deferrals.py`.

**Cost.** The merge screens the updates once more for each definition that it defers, and downloads a deferred site's files each time.
