# Published versions made updates stale under algorithm 1

**Found by.** An independent tester (a model).

**How it showed.** After five `model publish`, a merge with `algorithm = 1` excluded an update whose base version no merge had followed.

**Cause.** Algorithm 1 counts a published version as a merge, and stored versions fix that rule.

**Fix.** Under either way of counting, the fresh versions are the newest ancestors up to some version. So a new merge of algorithm 1 records the `max_staleness` that selects
the right ones under its own rule, and every release recomputes it. The next merge inherits the requested value from the merge's report.
Changing the rule and letting `model verify` accept both was rejected: 0.3.0 would call the new versions wrong.

**Test.** `test_published_versions_make_no_update_stale_under_algorithm_1` in `tests/unit/aggregator/test_preview_and_publish.py`.

**Cost.** The manifest shows a higher `max_staleness` than the recipe file. Without a report, the next merge inherits that value.
