# A merge inherited the recipe of a reverted merge

**Found by.** An independent tester (a model).

**How it showed.** After a revert, the timer's merge applied the reverted `learning_rate = 50`.

**Cause.** The recipe came from the newest merge, reverted or not.

**Fix.** The search follows each revert to its target. If no merge remains, and the last one had other settings than the defaults, the merge asks for
`--recipe`, because the default learning rate may have the wrong sign.

**Test.** `integration/test_adapter_models.py`: `test_merge_inherits_no_reverted_recipe`.

**Cost.** That one case exits with 2.
