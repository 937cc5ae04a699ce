# A period's last Sunday left without its weekly query

**Found by.** An independent tester (a model).

**How it showed.** An outage carried a Sunday into the next period. That period's last Sunday then had budget for the daily queries alone, and the scheduler never sent its adapter.

**Cause.** The scheduler sent a day if any query fitted, and never completes a day, because its files may have changed.

**Fix.** A day waits whole if the next period admits all of its queries before the day leaves `catch_up_days`. Otherwise, as under a lifetime cap, the queries that fit are still sent. The estimate includes the earlier days of the same attempt.
Sending the rest later was rejected: an update would reach another merge than its denominator.

**Test.** `test_sunday_whose_weekly_query_lacks_budget_waits_for_the_next_period` in `tests/unit/releaser/test_cadence_changes.py`.

**Cost.** That Sunday's daily queries arrive up to `catch_up_days` later.
