# A paused audit blocked all others

**Found by.** An independent tester (a model).

**How it showed.** `audit --timeout 3` waited without end behind an audit that was stopped while it opened the state directory.

**Cause.** Openers took turns on a file lock without a timeout. SQLite's own locks were awaited for 60 s.

**Fix.** A database is now linked into place complete, so the file lock is gone. SQLite waits for at most half of `--timeout`.

**Test.** `tests/unit/audit/test_verdicts.py`: `test_wait_for_a_paused_audit_is_bounded`.

**Cost.** None.
