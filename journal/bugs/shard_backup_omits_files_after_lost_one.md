# A shard's complete backup omits receipted files that follow a lost one

**Found by.** An independent tester (a model).

**How it showed.** Replica 0 was down while a site's second file was delivered to the other two. The site's gate then stopped, and its first file was deleted on every replica. After a restart, the backup of replica 0
exited with 0, had no file, and said that the shard had not received either. 0.5.0 exited with 75. Without the deletion, the backup had both files.

**Cause.** `confirm_copy` in `shard/copy_check.py` compares only each replica's first missing index, and `add_logged_files` in `admin/backup/contents.py` calls every file from there on undelivered.
A verified replica copies files after such a gap only when its scrub reaches that site.

**Still open.** No fix was tried. The proposed one: call a file undelivered only if every replica lacks that file, or search the peers for each missing file before confirming the copy.

**Test.** None, because the scrub starts after 10 s and can copy the file before the backup on a loaded machine.
