# A repaired record or one site's file made every shard backup incomplete

**Found by.** An independent tester (a model).

**How it showed.** A verified replica with all entries gave exit code 75 until its next compaction. So did every replica while one site's file was
refused for its quota.

**Cause.** The backup's replay stopped at a record that the shard skips and refills, and it could not tell a file that the shard never received from
one that the replica lost.

**Fix.** The running replica names its repaired records, and the leaves from which every member lacks a file. The replay skips the
former. Files of the latter are warnings that name their site. For a stopped replica both are unknown, and stay problems.

**Test.** `integration/test_backups.py`: `test_repaired_record_and_undelivered_file_leave_a_shards_backup_complete`.

**Cost.** None.
