# An import waited for good for a catalog that plans scans

**Found by.** An independent tester (a model).

**How it showed.** A REST catalog returned the table and never answered the request for its plan.

**Cause.** Only the table's load had a timeout.

**Fix.** A catalog's planning has the same timeout. Planning locally instead was tried and rejected, because such a catalog may decide which files a
client sees.

**Test.** `test_silent_scan_planning_times_out`, which fails without the fix.

**Cost.** A catalog that needs over 60 s for a plan gives exit code 75.
