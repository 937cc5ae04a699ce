# Reissued commands hide a stale archive

**Found by.** An independent tester (a model). It is a case that the fix of [a stale archive](stale_archive_overrides_delivered_commands.md) missed.

**How it showed.** After a full restore, the owner issued an epsilon of 50 and a resume again, and then set epsilon 2 and paused. After the older archive and the gate were restored,
the successor had epsilon 50, was not paused, and released.

**Cause.** The commands were equal, so there was no conflict. Their entries differed, so the recovery repeated the archive's copies after the gate's later commands.

**Fix.** An acknowledged copy whose entry differs from the delivered one is a conflict. So is a divergence if the archive lacks one of the gate's undelivered commands.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_stale_archive_does_not_override_delivered_commands[True]` and
`test_diverged_archive_does_not_override_an_undelivered_command_that_it_lacks`.

**Cost.** Two branches with equal commands pause the successor too. So can a stale archive whose last acknowledged command the gate holds only unwitnessed.
