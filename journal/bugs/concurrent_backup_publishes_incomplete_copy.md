# Concurrent backups published the incomplete one

**Found by.** An independent tester (a model).

**How it showed.** Two replicas wrote to one path. The intact one's command exited with 0, and `FILE` was the damaged one's archive. Other runs failed
with a raw ENOENT.

**Cause.** Every archive passed through the shared name `FILE.incomplete`.

**Fix.** Each command renames its private temporary file once. It compares and renames under a lock for that `FILE`.

**Test.** `integration/test_backups.py`: `test_concurrent_backup_cannot_publish_an_incomplete_copy`.

**Cost.** An empty, hidden lock file beside each `FILE`.
