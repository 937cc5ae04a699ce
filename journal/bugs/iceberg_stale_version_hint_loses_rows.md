# A stale Iceberg hint sealed an old snapshot

**Found by.** An independent tester (a model).

**How it showed.** The hint said 2 while version 3 was committed, and the day had 100 of 200 rows.

**Cause.** pyiceberg trusts the hint, which a Hadoop catalog updates after the commit.

**Fix.** The import probes the following versions under each of the catalog's three suffixes. A hint that is not a number cannot be probed, and is
refused.

**Test.** `integration/test_outcome_import.py`: `test_iceberg_version_hint_is_only_a_lower_bound`.

**Cost.** Four lookups. A table with such a hint must be named by its metadata file.
