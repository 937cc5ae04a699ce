# The audit's date filter omitted a weekly release

**Found by.** An independent tester (a model).

**How it showed.** `audit --since` Monday `--until` Friday listed no release, although that week had left.

**Cause.** `ReleaseFilter` compared only the last day.

**Fix.** It selects by overlap, as withdrawals do.

**Test.** `test_date_filter_selects_a_weekly_release_by_any_of_its_days` in `tests/unit/audit/test_report_facts.py`.

**Cost.** None.
