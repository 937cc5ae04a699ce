# A backup kept a payload that its log had erased

**Found by.** An independent tester (a model).

**How it showed.** A shard replica without space for a compaction gave a complete archive with the erased payload.

**Cause.** The log and the payload directories were copied whatever the replay showed.

**Fix.** The log is now replayed before any file is copied, and erased files are omitted. If a selection is not compacted, a second pass looks for its
bytes in the records, and any is a problem. A running replica confirms its copy only after its removals.

**Test.** `integration/test_backups.py`: `test_shard_backup_has_no_erased_payload`.

**Cost.** The second pass, only while a compaction is pending. An erasure of a file during the copy restarts the copy.
