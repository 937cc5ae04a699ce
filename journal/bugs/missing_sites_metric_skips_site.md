# The metric omitted a missing site

**Found by** an independent tester (a model).

**How it showed.** `egressgate_shard_missing_sites` was 0 for a site whose last delivery was 52 hours old, because the day before was withdrawn.

**Cause.** The age of the last delivery counted only if the day before had a release.

**Fix.** The age always counts, as the docs say.

**Test.** `test_metric_counts_an_overdue_site_whose_previous_day_is_withdrawn`.

**Cost.** None.
