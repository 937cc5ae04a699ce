# A stopping replica read its closed log

**Found by.** The fault tests with a full disk.

**How it showed.** After a failed write had stopped a leader, its last requests ended with an internal error instead of a 503.

**Cause.** A delayed reply names the members that a stalled group awaits, and read them from a log whose files were already closed.

**Fix.** The membership is unavailable once the storage closes.

**Test.** `test_stopped_member_reads_no_membership_from_its_closed_files`, and `faults/test_crash_steps.py`.
