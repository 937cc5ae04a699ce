# A shard's complete backup omits receipted files that follow a lost one

**Found by.** An independent tester (a model).

**How it showed.** Replica 0 was down while a site's second file was delivered to the other two. The site's gate then stopped, and its first file was deleted on every replica. After a restart, the backup of replica 0
exited with 0, had no file, and said that the shard had not received either. 0.5.0 exited with 75. Without the deletion, the backup had both files.

**Cause.** `confirm_copy` in `shard/copy_check.py` compares only each replica's first missing index, and `add_logged_files` in `admin/backup/contents.py` calls every file from there on undelivered.
A verified replica copies files after such a gap only when its scrub reaches that site.

**Fix.** Before it confirms its copy, the replica searches its peers for each file of such a site, so the archive has every file that a replica has. If it lacks the space for one, it calls none of them undelivered.

**Test.** `simulation/test_unknown_files.py`: `test_confirmed_copy_has_a_file_that_follows_a_lost_one`. No independent tester has tried this fix.

**Cost.** One search for each undelivered file in each backup.
