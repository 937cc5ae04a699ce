# `--exclude-site` missed a release whose file was under way

**Found by.** An independent tester (a model).

**How it showed.** The merge exited with 0, and the next one used the excluded site's release.

**Cause.** The site's range ended at its receipt, and that deferral was added after the check of exclusions.

**Fix.** An exclusion needs no payload, so an excluded site is read up to its mirror's newest checkpoint. Exiting with 75 instead would let a site that withholds one file force the operator to merge its earlier releases.
Any other deferral of an excluded site is [judged last](empty_merge_uses_label_during_upload.md), and adds no version.

**Test.** `test_exclusion_covers_every_logged_release_or_adds_no_version` in `tests/unit/aggregator/test_final_deferrals.py`.

**Cost.** None.
