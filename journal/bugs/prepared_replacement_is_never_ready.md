# A prepared replacement never became ready

**Found by.** An independent tester (a model).

**How it showed.** A replica that was started after `replace-replica --prepare` answered `/readyz` with 503 until the roster was logged, so a script that awaited it timed out, as that of [replacement_reuses_serial](replacement_reuses_serial.md) did.

**Cause.** Since [leader_without_rotated_log_key](leader_without_rotated_log_key.md), a replica without its member's key was unready.

**Fix.** It is unready only if it lacks the log key, or holds another of its member's keys and so has missed a rotation.

**Test.** `test_directory_from_before_a_key_rotation_prepares_a_replacement_that_is_ready` in `tests/integration/test_interrupted_commands.py`.

**Cost.** As in 0.3.0, a prepared replacement is ready before it can cosign.
