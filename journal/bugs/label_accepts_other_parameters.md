# A label was accepted for other parameters

**Found by.** An independent tester (a model).

**How it showed.** `--pin` exited with 0 for a version without the dry run's exclusion, and `algorithm = 2` for a version of algorithm 1.

**Cause.** A pin compared only the version, recipe and model. A repeat always accepted the default algorithm, in case an upgrade had changed it.

**Fix.** A pin also compares the excluded sites and every range. A repeat compares the recipe with [the merge's report](repeated_merge_omits_deferred_sites.md),
and accepts the default algorithm for another only if there is none, as for a merge before the upgrade.

**Test.** `test_label_conflicts_with_another_algorithm_or_another_dry_run` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** None beyond that of the report.
