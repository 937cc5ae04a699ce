# A recovery succeeded without an acknowledged pause

**Found by.** An independent tester (a model). Version 0.3.0 has it too.

**How it showed.** Gates, witnesses and shards were restored from backups that predate a logged pause. `gate recover` exited with 0, and the next release left.
`policy resume` exited with 1, before and after the recovery, and named no remedy.

**Cause.** Nothing halts such a gate, and a recovery without a successor did not read the commands in the owner's archive.

**Fix.** `gate recover` exits with 1, and names the lost commands' files and the remedy. The other commands refer to it.
If the last confirmed pause, resume or closure that the gate lacks is not a resume, the command first commits a stop. That precedes the refill, which can end a halt and an earlier pause.
It does not submit the lost commands themselves, because a repeated resume could end a later stop. The owner repeats a lost budget, plan or withdrawal.

**Test.** `tests/integration/test_recovery.py`: `test_recovery_reports_a_pause_that_only_the_archive_holds`. `tests/unit/gate/test_owner_recovery.py`:
`test_recovery_reinstates_a_pause_that_only_the_archive_holds` and `test_recovery_follows_the_last_acknowledged_pause_state`.

**Cost.** Up to three more requests for each recovery. If the refill or a successor restores the pause too, the stop is redundant, and `policy resume` then signs a pause before the resume.
Until the command runs, the gate [admits releases](k02_pause_lost_after_restore.md) unless a releaser has seen the pause.
