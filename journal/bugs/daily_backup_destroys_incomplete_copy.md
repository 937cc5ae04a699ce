# A daily backup overwrote the last copy in `FILE.incomplete`

**Found by.** An independent tester (a model).

**How it showed.** After a shard lost its disks, the daily command replaced the only archive with a departed site's entries.

**Cause.** Only `FILE` was compared with the new archive.

**Fix.** One comparison protects every name. An incomplete archive takes the first of `FILE.incomplete`, `FILE.incomplete-2` and so on that it covers.

**Test.** `integration/test_backups.py`: `test_incomplete_backup_replaces_no_incomplete_one_that_has_more`.

**Cost.** One more archive on the disk for each state that has lost something.
