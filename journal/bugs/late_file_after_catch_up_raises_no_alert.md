# A late file raised no alert after `catch_up_days`

**Found by** an independent tester (a model).

**How it showed.** A backfill eight days after the release went unnoticed.

**Cause.** Only the due windows were compared with their records.

**Fix.** The whole look-back is. The alert ends `catch_up_days` after the change was found, so that it does not mask the next one for a month.

**Test.** `test_late_file_of_a_day_beyond_catch_up_days_is_reported_for_that_many_days`.

**Cost.** Each attempt lists up to 37 days in place of 9, after its releases.
