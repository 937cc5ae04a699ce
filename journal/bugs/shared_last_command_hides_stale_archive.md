# A restored archive repeats a command that the owner abandoned (open)

**Found by.** An independent tester (a model). 0.3.0 has it too.

**How it shows.** A full restore lost epsilon 50, and the owner deleted its copy. The gate released five days later. After a restore of the gate and of an archive with that copy,
the successor had epsilon 50 and no conflict.

**Cause.** The [check of log time](unwitnessed_reissue_hides_stale_archive.md) is skipped if the gate's last command is delivered and archived.

**Open.** No fix was built. The deletion was the only record of the decision. Without it, every disk looks as if the owner still expected epsilon 50, which a successor must then repeat.
Reporting a conflict would pause that owner's successor too.

**Test.** `test_restored_archive_does_not_repeat_an_abandoned_command` in `tests/unit/owner/test_session.py` is expected to fail.

**Closed in 0.5.0** by [the successor's statement](../successor-statement.md).
