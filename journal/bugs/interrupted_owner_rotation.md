# An interrupted rotation demanded the deleted owner key

**Found by.** An independent tester (a model).

**How it showed.** `roster rotate-key owner` was killed after it had deleted the retired key. The repeated command asked for that key's signature.

**Cause.** A resumed change signed its roster again, although the archive held the signed note.

**Fix.** A roster that is in the chain is submitted with its archived signature. The test for every step also showed that unused log keys of interrupted rotations accumulated; the change that takes their epoch now deletes them.

**Test.** `test_rotation_resumes_after_a_kill_at_every_step` in `tests/integration/test_interrupted_commands.py`.

**Cost.** None.
