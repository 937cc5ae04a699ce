# A backup did not check refilled files

**Found by.** An independent tester (a model).

**How it showed.** After one `model recover` or `gate recover`, a missing or damaged file left the backup complete, and it replaced the good one.

**Cause.** The needed files came from Raft's list, which omits refilled leaves.

**Fix.** Every leaf's files are needed unless their loss is logged. An archive also replaces none that has an unerased file which it lacks, lost or
not.

**Test.** `integration/test_backups.py`: `test_backup_of_a_refilled_log_needs_its_recovery_and_its_files`.

**Cost.** None.
