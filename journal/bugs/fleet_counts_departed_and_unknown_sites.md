# The fleet's status counted departed sites as paused, and omitted unknown ones

**Found by.** An independent tester (a model).

**How it showed.** A site that had paused before its removal or closure stayed `paused` for good. With a shard down, the windows of `--since-merge` omitted its sites, so they could look complete.
`--window 9999-12-31` took 20 s, reported every shard as unreachable, and exited with 70 under `--html`.

**Cause.** `is_paused` was the ledger's flag, an unknown site has no `window_states`, and `--window` had only a lower bound.

**Fix.** A departed site is not paused, each window counts the unknown sites, and `--window` is within 366 days of today.

**Test.** `test_site_that_has_left_is_not_paused`, `test_each_window_since_the_merge_counts_the_unknown_sites` and `tests/integration/test_morning_check.py`.

**Cost.** None known; not measured.
