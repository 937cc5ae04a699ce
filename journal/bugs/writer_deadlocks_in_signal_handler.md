# A write in a signal handler deadlocked

**Found by.** An independent tester (a model).

**How it showed.** An agent that wrote its last rows on SIGTERM hung, and kept the lock of the day.

**Cause.** The handler waited for the exclusive lock that the interrupted call held.

**Fix.** [No call waits for another](writer_lock_is_local_to_one_mount.md). A re-entrant lock was rejected: `mark_complete` in a handler
would run between the check and the rename of the interrupted write.

**Test.** `test_call_that_interrupts_another_neither_waits_nor_changes_a_completed_day` runs a whole call before each system call of
another.

**Cost.** None known; not measured.
