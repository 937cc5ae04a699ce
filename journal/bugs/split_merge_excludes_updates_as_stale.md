# Splitting a merge made its later parts stale

**Found by.** An independent tester (a model).

**How it showed.** By reading: with `--max-input-bytes`, a week's sixth part finds its updates stale and excludes them for good.

**Cause.** Each part is a merge, and counts toward `max_staleness`.

**Fix.** Sites whose updates the next merge would find stale are taken first. If they do not all fit, the merge exits with 2 and names both limits, so nothing is lost.
Not counting the parts was rejected: each is a full step, so the later updates really are that stale.

**Test.** `test_input_limit_defers_no_update_until_it_is_stale` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** More than `max_staleness` + 1 parts need a higher `max_staleness`.
