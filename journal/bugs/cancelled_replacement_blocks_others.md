# A cancelled replacement blocked every other one

**Found by.** An independent tester (a model).

**How it showed.** After `replace-replica 0 --prepare` and `roster cancel`, or with an owner's backup from before a replica's key rotation, `replace-replica 1` exited with 3, although member 0 was signing. Version 0.3.0 replaced it.

**Cause.** The check from [two_lost_replicas_cannot_be_replaced](two_lost_replicas_cannot_be_replaced.md) took any key that the administrator's directory lacked for a lost one.

**Fix.** A member counts as lost only if its directory has a certificate with a higher serial than the roster, and no server at its address presents the roster's serial.

**Test.** `test_cancelled_replacement_of_a_running_member_does_not_block_another` and `test_directory_from_before_a_key_rotation_prepares_a_replacement_that_is_ready` in `tests/integration/test_interrupted_commands.py`.

**Cost.** One TLS handshake for each such member.
