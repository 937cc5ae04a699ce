# A power loss could bring back a refused command or a retired key

**Found by.** A reviewer (a model), from reading.

**How it showed.** The owner's archive deleted a refused command, and roster changes deleted retired keys, without a sync of the directory. A recovery takes such a command for one with an unknown outcome. No power loss was tried.

**Cause.** `unlink` alone is not durable.

**Fix.** `delete_file` syncs the directory.

**Test.** `unit/owner/test_archive_deletions.py`. It failed without the fix.

**Cost.** One sync for each deletion.
