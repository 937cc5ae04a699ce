# `gate recover` exited with 2 if the restored replicas rebooted meanwhile

**Found by.** An independent tester (a model), in the final load check.

**How it showed.** The replicas lost power during the command. It reported a second restore and exited with 2, so a script that repeats it after 75 stopped, and releases stayed pending.

**Cause.** A replica that still has its restore record reports it again after a reboot, which gives the restore a new ID. The gate then refuses to finish the recovery, and the command took that conflict for bad input.

**Fix.** The command exits with 75, and its message also names a reboot.

**Test.** `test_recovery_exits_with_75_if_the_restore_id_changes` in `simulation/test_restored_groups.py`, which failed without the fix.

**Cost.** None.
