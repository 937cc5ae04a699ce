# After a release that spanned a refill, a replaced day raised no alert

**Found by.** An independent tester (a model).

**How it showed.** The scheduler's reply was lost, the gate was refilled, and the agent replaced the day within 300 s. 0.5.0 alerted.

**Cause.** The scheduler recorded a day's files only if `duplicate` was false. [After a refill it is null](own_release_is_duplicate_after_refill.md), so only file times remained, with their tolerance.

**Fix.** It records them for null too.

**Test.** `test_change_is_reported_after_a_scheduled_release_that_spans_a_refill`, which fails without the fix.

**Cost.** If another host made the release during that call, the day is compared with the scheduler's files.
