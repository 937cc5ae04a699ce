# A daily plan was charged for the days of a weekly one

**Found by.** An independent tester (a model).

**How it showed.** After a plan with only weekly queries, the scheduler sent six old days as noise, one of them inside a released week.

**Cause.** It took each day without a release of its own for a day to catch up.

**Fix.** The gate [refuses those days](withdrawn_week_leaves_after_cadence_change.md), and names them in `/v1/withdrawn`, so a releaser of 0.5.0 skips them too. The scheduler forgets those answers when the plan changes, so a return to the weekly plan still sends the week.

**Test.** `test_scheduler_sends_no_old_day_under_a_daily_plan_and_the_week_under_a_weekly_one` in `tests/unit/releaser/test_cadence_changes.py`.

**Cost.** None.
