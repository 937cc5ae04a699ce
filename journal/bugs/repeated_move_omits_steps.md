# A repeated move omitted required steps

**Found by.** An independent tester (a model).

**How it showed.** After a kill, the repeated `node move` or `vendor replace-witness` omitted files to copy. `node move` also omitted `node update-roster`, so releases stayed pending, and after a late kill it refused its own retirement code.

**Cause.** The steps came from comparing with files that the first call had already changed.

**Fix.** Before its first change, the command stores the former address, the changed files and the accepted code. It deletes that record last.

**Test.** `test_move_that_is_repeated_after_a_kill_reports_every_step` in `tests/unit/provision/test_addresses.py`.

**Cost.** A temporary file of format 1 in the administrator's directory.
