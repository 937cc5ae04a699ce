# An interrupted revocation locked the owner out

**Found by.** An independent tester (a model).

**How it showed.** `roster revoke-certificate owner` failed between writing the key and the certificate. No owner's command worked afterwards, not even `policy pause`. A backup from before a revocation had the same effect.

**Cause.** The two files were replaced one after the other. The repeated command needed the gate, and so a valid pair, before it issued another.

**Fix.** The new certificate is staged before the key is replaced, and every TLS context accepts a staged certificate that matches the key. A repair on loading was rejected, because a pause must work on a full disk. For a restored backup, the command reissues the owner's certificate until the gate accepts its serial, and then revokes as usual.

**Test.** `test_owner_keeps_access_after_a_kill_at_every_step_of_its_revocation` and `test_owner_directory_from_before_a_revocation_regains_access` in `tests/integration/test_interrupted_commands.py`.

**Cost.** One more synced write for each issued certificate, which was not timed.
