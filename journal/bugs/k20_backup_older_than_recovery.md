# A replica with a backup from before a recovery exited

**Found by.** An independent tester (a model).

**Symptom.** It exited with `log-matching` at every start, beside a healthy majority.

**Cause.** Its committed entries conflicted with the leader's, and it could not tell which of the two logs the group had abandoned.

**Fix.** It [compares its log with all members](old_backup_stops_intact_majority.md), and catches up if a majority or [a verified member](old_backups_stop_intact_replica.md) contradicts it. Otherwise it
still stops, and the message now says which directory to move.

**Test.** `test_backup_from_before_the_loss_of_all_disks_catches_up`, which replaces a test that required the exit, and
`test_branch_that_no_majority_contradicts_is_not_discarded`.

**Cost.** A copy of that replica's log stays in its data directory.

**Review.** An independent tester (a model) agreed that the two tests cover the replaced test's cases and require more, and that the
load driver no longer discards backups.

An independent tester (a model) agreed that the load check again keeps backups from before a group's loss.
