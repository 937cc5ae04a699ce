# A manual release of part of a day raised no alert

**Found by.** An independent tester (a model).

**How it showed.** While `releaser serve` waited to send a day, an operator released one of its two files. `days_changed` stayed 0, also on
0.3.0.

**Cause.** The scheduler records a day's files before it sends them, and counted that record as released.

**Fix.** The record of a manual release takes precedence, until the difference has been reported.

**Test.** `test_file_that_only_the_scheduler_read_is_reported_once_after_a_manual_release`.

**Cost.** None known; not measured.
