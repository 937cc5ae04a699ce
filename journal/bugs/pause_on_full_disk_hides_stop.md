# The owner's archive hid or prevented a stop

**Found by.** An independent tester (a model).

**How it showed.** On a full disk, `policy pause` stopped releases but printed only a file error. With a damaged `rosters.json`, it sent no stop.

**Cause.** The stop's request read the archive before it, and wrote it before the report.

**Fix.** The stop needs nothing from the archive. It is reported first, and a later error begins with the words that releases are stopped. The exit
code is still 2, because a restore could undo a stop that the archive lacks.

**Test.** `test_pause_reports_its_stop_although_the_archive_is_full` and `test_pause_stops_releases_although_the_archived_rosters_are_damaged`; both
fail without the fix.

**Cost.** With a damaged archive, the stop may go to a replaced replica.
