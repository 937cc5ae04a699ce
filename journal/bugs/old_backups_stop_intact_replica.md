# Two backups from before a recovery stopped the intact replica

**Found by.** An independent tester (a model).

**How it showed.** Two of three replicas started from backups older than a recovery, which is beyond the fault bound. The intact, verified replica exited with
`log-matching`, `gate recover` exited with 75, and the error advised moving the only intact directory away.

**Cause.** A restored member [discarded its branch](old_backup_stops_intact_majority.md) only if a majority contradicted it. The advice also assumed that the majority is right.

**Fix.** An entry report says whether its sender is verified. An unverified member also sets its branch aside if a verified member has committed another entry.
Within one history that branch is uncommitted, so Raft's safety is unchanged. Across a loss of most disks, the group continues only once every member has acknowledged
the new leader, so a verified member cannot be on the abandoned branch. No release has sent `entry-report/1`, and the new field is optional.

The error remains for members of 0.3.0. It now says to keep the directory that was in use most recently, and to move away those from older backups.

**Test.** `test_majority_with_backups_from_before_the_loss_catches_up_with_a_verified_member` in `tests/unit/raft/test_recovery.py`.
`test_branch_that_no_majority_contradicts_is_not_discarded` required the exit in a case that now recovers, which the new test has as `old empty`.
It keeps its assertions for members that report no entry, as in 0.3.0, and also checks the advice.
An independent review (a model) found that version less strict: it passed with a majority of 1 in `branch_check.py`.
`test_branch_that_one_unverified_member_contradicts_is_not_discarded` fails under that mutation.

**Limit.** If the intact member has rebooted too, nothing marks its log as the newer one. Beside two old backups it sets its log aside, as before.
Beside an old backup and an empty disk its entries are overwritten, with and without this fix.

**Cost.** One more round trip before an election among rebooted members, and a bisection if another member is verified. Not measured.
A restored memory snapshot, which no guarantee covers, still counts as verified: rebooted members now set their newer log aside for it, where it used to stop.
