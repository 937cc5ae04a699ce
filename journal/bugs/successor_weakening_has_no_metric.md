# A successor log did not set the weakening metric

**Found by.** An independent tester (a model).

**How it showed.** The audit listed a weakening, and `policy_weakened_timestamp_seconds` stayed 0.

**Cause.** A log's first entry has no time.

**Fix.** It takes the time of the next change, or else the witnessed time.

**Test.** `tests/unit/audit/test_watch.py`: `test_metric_dates_a_successor_log`.

**Cost.** None.
