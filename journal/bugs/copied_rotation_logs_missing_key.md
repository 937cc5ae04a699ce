# A repeated rotation logged a key that its replica lacked

**Found by.** An independent tester (a model).

**How it showed.** A replica's key was prepared and copied, and `rotate-key replica` timed out. After a backup with `cp -al`, the repeat exited with 0, but had logged a second new key.
Releases stopped once one other replica was down. The repeat of `rotate-key log` exited with 75, and that with `--new-key` asked for another offline signature. Version 0.3.0 resumes.

**Cause.** [The check for a restored directory](restored_pending_change_revokes_nothing.md) also fires after a copy, a hard link or a change of owner, and then began a new change.

**Fix.** Replica and log rotations apply it only with `--prepare`, the step with which a new rotation begins. A rotation to a named key never applies it.

**Test.** `test_copied_rotation_creates_another_replica_key_only_when_prepared` in `tests/integration/test_certificate_revocation.py`.

**Cost.** In a restored directory, those rotations print "Resumed" without `--prepare`, as in 0.3.0.
