# A backup replaced the only copy of a lost branch

**Found by.** A reviewer (a model), from reading. The test reproduced it.

**How it showed.** A gate, its shard and the witnesses were restored to an earlier state, and the log grew beyond its former size. The next daily backup replaced the archive that held the lost releases.

**Cause.** Archives were compared by their logs' sizes.

**Fix.** The manifest has each log's root, at a gate or the model log that of its witnessed entries. A backup whose log has another root at that size is incomplete, and keeps `FILE`.

**Test.** `integration/test_backup_branches.py`. It failed without the fix.

**Cost.** An optional field of the manifest. Archives of 0.5.0 and of witnesses are still compared by size. After such a fork, backups to that name exit with 75 until the earlier archive is renamed.
