# A recovery succeeded without an acknowledged pause

**Found by.** An independent tester (a model). Version 0.3.0 has it too.

**How it showed.** Gates, witnesses and shards were restored from backups that predate a logged pause. `gate recover` exited with 0, and the next release left.
`policy resume` exited with 1, before and after the recovery, and named no remedy.

**Cause.** Nothing halts such a gate, and a recovery without a successor did not read the commands in the owner's archive.

**Fix.** `gate recover` exits with 1, and names the lost commands' files and the remedy. The other commands refer to it.

**Still open.** It does not submit the commands itself: a repeated resume could end a later stop. Until the owner repeats the pause, the gate admits releases, and `policy show` reports no pause.

**Test.** `tests/integration/test_recovery.py`: `test_recovery_reports_a_pause_that_only_the_archive_holds`.
`test_recovery_reinstates_a_pause_that_only_the_archive_holds` is expected to fail.

**Cost.** One more request for each recovery.
