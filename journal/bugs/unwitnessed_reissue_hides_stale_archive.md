# An unwitnessed reissued command hides a stale archive

**Found by.** An independent tester (a model). It is a case that the fix of [reissued commands](reissued_commands_hide_stale_archive.md) missed.

**How it showed.** On a paused site, epsilon 2, epsilon 50 and a resume were acknowledged, and the archive was backed up. After a full restore, the owner issued only epsilon 2 again,
during a witness outage in which the gate was backed up. After that backup and the older archive were restored, the successor had epsilon 50, was not paused, and released.
`gate recover` reported no conflict. If the command is witnessed before the backup, it reports one.

**Cause.** A gate does not serve its unwitnessed entries, so `find_conflicting_sequence` compares them with the archive's copies by their effect, which was equal.
The archive's later commands were then repeated as lost ones.

**Fix.** Log time never decreases, so an acknowledged command whose entry is older than the gate's last entry cannot follow the gate's log. That is now a conflict, unless
the gate serves the acknowledged entry of its own last command. No request or format changes.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_stale_archive_does_not_override_an_unwitnessed_reissued_command`.

**Cost.** Such a successor is paused. The check needs log time to have passed that of the abandoned command, which clocks that were set back can prevent.
