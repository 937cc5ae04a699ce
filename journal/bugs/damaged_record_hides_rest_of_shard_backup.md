# One damaged record hid the rest of a shard's backup

**Found by.** An independent tester (a model).

**How it showed.** The incomplete archive omitted the later files of every site that had an erasure. After a loss of the shard's disks, the next backup deleted that archive, which was the last copy of a departed site's releases.

**Cause.** The backup's replay ended at a record that a shard only skips. Later files then counted as erased, and the manifest listed no later entry.

**Fix.** A shard's replay skips the record, and no file counts as erased in a damaged log. An archive with a damaged record, also one of 0.5.0, is replaced only by one that has each of its unerased files, or the same damage.

**Test.** `integration/test_backups.py`: `test_incomplete_shard_backup_keeps_what_follows_a_damaged_record`.

**Cost.** An incomplete archive can hold an erased file that the replica had not yet deleted. A damaged archive of 0.5.0 is protected by its files, not by its later entries.
