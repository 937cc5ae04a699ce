# A restored leader without its key never transferred the leadership

**Found by** the `admin` simulator, seeds 10000905, 10015538, 10016536 and 10018522, before the release.

**How it showed.** The gate was restored to before a replica's replacement, or before a rotation whose former key was deleted. That replica became the leader, and logged "transferring leadership" four times a second. Each `gate recover` exited with 75, because `/v1/begin-recovery` did not complete.

**Cause.** One leader task started the transfer, and the [restore check](restored_gate_releases_before_recovery.md) then proposed its result. A proposal during a transfer raises `NotLeaderError`, which cancelled all leader tasks, and with them the transfer. They restarted in the same order.

**Fix.** A leader that lacks a key tries the transfer before it starts its tasks.

**Test.** `simulation/test_recovery_progress.py`: `leader without its key`. It failed without the fix.

**Cost.** If that transfer fails, such a leader starts its tasks one attempt later.
