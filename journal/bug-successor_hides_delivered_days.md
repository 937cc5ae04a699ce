# After a successor log, the releaser does not see the days that were delivered before

**Found by.** An independent tester (a model). Version 0.3.0 has it too.

**How it showed.** Such a day was `refused` in a dry run, exited with 2 without its files, and counted in `days_waiting`. A repeat with its files returns the original.

**Cause.** The releaser decides from the ledger, which has only the releases of the newest generation.

**Not fixed.** The only request that finds a predecessor's release is `/v1/release`. A probe with empty totals and `wait_seconds = 0` was tried in the
simulator: for an unreleased day, it made an idle gate open its due period, which it did not do without the probe. A dry run or a refused input would
then add a log entry that the vendor sees. A fix needs a new read-only endpoint, which was not tried.

**Test.** `test_dry_run_reports_a_release_of_a_predecessor_log_as_a_duplicate` is expected to fail.

**Cost.** None.
