# A period's epsilon was stated as exact after its highest cap was lost

**Found by.** An independent tester (a model).

**How it showed.** The owner raised epsilon from 8 to 30 and lowered it to 20. The gate and the shard lost those entries before any audit. After the recovery, the
period's guarantee was shown as 20.

**Cause.** Only the lifetime loss was marked as a lower bound.

**Fix.** Each period that lost entries could cover has `is_lower_bound`, and the text and the page say "at least". The auditor has no source for the true cap.

**Test.** `test_period_whose_cap_lost_entries_may_have_raised_is_a_lower_bound`.

**Cost.** One more field in the report.
