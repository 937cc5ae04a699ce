# A complete shard backup lacked a receipted file

**Found by.** An independent tester (a model).

**How it showed.** One replica had lost the file, one had missed its delivery, and the third was stopped. The backup exited with 0, and said that the shard had not received the file.

**Cause.** A file that a majority lacked counted as undelivered, although a member of that majority can have lost it.

**Fix.** It counts so only if every replica answers that it lacks a file there. A file that is present but damaged is always a problem.

**Test.** `integration/test_backups.py`: `test_shard_backup_needs_a_file_that_a_silent_replica_may_have`.

**Cost.** While a replica is down, an undelivered file makes the others' backups incomplete. Starting that replica, even empty, ends that.
