# A restored pending change made a revocation do nothing

**Found by.** An independent tester (a model).

**How it showed.** The administrator's directory was restored from a backup made after `--prepare`. A later `revoke-certificate releaser` exited with 0, and the leaked certificate still released.

**Cause.** `pending-change.json` was resumed although the log had finished its roster long before.

**Fix.** The file records whether its roster was submitted. If the chain has a roster that this directory never submitted, or an ordinary change after it, the command starts a new change.

A backup made between a timeout and its repeat has the same bytes as an interrupted command. So a revocation or rotation also records the change time of an empty marker file, which no
copy keeps, and counts as submitted only while that matches. A replacement does not, because a second one [can revoke a healthy replica](restored_replacement_revokes_healthy_replica.md).

**Open.** A disk snapshot restores change times too. The directory and the log then equal those after an interrupted command, which must resume: a new change would revoke the certificate
that the owner has just installed, and a retry loop with a short timeout would never end. Only the log could tell the cases apart, if each finished change added a second roster. That was not built: it would
halve the number of changes, and need a second offline signature. A file of 0.3.0 has no marker. Those cases still print "Resumed", as do a replacement that timed out, and a restored file of the model log if that does not show
its chain at the first attempt. `test_disk_snapshot_of_an_interrupted_revocation_is_not_resumed` is expected to fail.

**Test.** `test_restored_file_of_a_finished_revocation_is_not_resumed` and `test_backup_of_an_interrupted_revocation_is_not_resumed` in `tests/integration/test_certificate_revocation.py`.

**Cost.** Two optional fields in `pending-change.json`, and the marker. If the directory is copied, or changed by `chown -R` or `chmod -R`, between a timeout and its repeat, the repeat replaces
the key or certificate once more.

[Rotations of replica and log keys](copied_rotation_logs_missing_key.md) make a new change only with `--prepare`.

**Review.** An independent tester (a model) agreed that the changed backup test is stricter than the expected failure that it replaces, and that the snapshot test keeps the remaining case.

**Since 0.5.0,** [another rule](../directory-is-no-authority.md) applies, and the expected failure is gone.
