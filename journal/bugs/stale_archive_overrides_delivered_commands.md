# A stale archive overrides the commands that the gate delivered

**Found by.** An independent tester (a model). It is a regression from the fix of [a reused sequence number](recovery_misses_pause_with_reused_sequence.md).

**How it showed.** A backup of the archive held an epsilon of 50 and a resume that a full restore had abandoned. The gate had delivered an epsilon of 2 and a pause
at those sequence numbers. After the archive and the gate were restored, the successor had epsilon 50, was not paused, and released.

**Cause.** The recovery took the archive as the newer branch.

**Fix.** Neither branch takes precedence. `find_conflicting_sequence` compares the archive's commands with the delivered ones, and the undelivered ones by their effect on the policy.
After a conflict, the successor is paused, has the stricter budget and cap and the withdrawals of both branches, and `gate recover` reports `has_conflicting_commands`.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_stale_archive_does_not_override_delivered_commands`.

**Cost.** Starting a successor [may read the delivered log](long_log_times_out_recovery.md) once more. After a conflict, the owner must resume, and repeat an intended higher limit.
Undelivered commands are compared only if the archive has a copy at each of their sequence numbers.
