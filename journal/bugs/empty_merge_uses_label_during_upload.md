# A merge that deferred every release used up its label

**Found by.** An independent tester (a model).

**How it showed.** While the only new payload file was uploading, a merge logged a version without releases, and its retry returned that version. An outdated `registry/` and a mirror that failed verification did the same.

**Cause.** The check considered only some failed reads, and ran before the other deferrals were known.

**Fix.** `check_deferrals` judges emptiness and exclusions on the final deferrals, of whatever cause.

**Test.** `test_merge_with_only_deferred_releases_leaves_its_label_unused` in `tests/unit/aggregator/test_final_deferrals.py`. `test_site_that_enrols_later_proves_that_earlier_versions_used_nothing` relied on such an empty version, so another site now releases in it.

**Cost.** None.

**Review.** An independent reviewer (a model) found that changed test as strict as before: it still checks every site's exact ranges, and the deferred site's empty one.
