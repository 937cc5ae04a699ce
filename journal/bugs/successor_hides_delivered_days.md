# After a successor log, the releaser does not see the days that were delivered before

**Found by.** An independent tester (a model). Version 0.3.0 has it too.

**How it showed.** Such a day was `refused` in a dry run, exited with 2 without its files, and counted in `days_waiting`. A repeat with its files returns the original.

**Cause.** The releaser decides from the ledger, which has only the releases of the newest generation.

**Fix.** For a window that a predecessor may have released, the releaser asks the new read-only `/v1/released`. A gate of 0.3.0 lacks it, and the ledger
then decides as before. As in the present log, one query settles a day, and a due day that lacks others is reported as partial. A probe of `/v1/release` with empty totals was tried
first, in the simulator: for an unreleased day, it made an idle gate open its due period, which adds a log entry that the vendor sees.

The gate lists the window's keys in the index of each generation, so it also finds the queries of earlier plans. The first fix asked only for those of the present plan,
and a day with none of them still counted as waiting.

**Test.** `test_dry_run_reports_a_release_of_a_predecessor_log_as_a_duplicate` and `test_day_that_a_predecessor_log_delivered_does_not_wait`.
`test_day_that_a_predecessor_log_delivered_without_one_query_does_not_wait`.
`test_day_that_a_predecessor_log_delivered_with_only_other_queries_does_not_wait`.

**Cost.** One endpoint inside the site, and two requests for each such window in each attempt. A site without a successor sends none.
