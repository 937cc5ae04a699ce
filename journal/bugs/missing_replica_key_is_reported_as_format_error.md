# A missing replica key was reported as a format error

**Found by.** An independent tester (a model).

**How it showed.** Two replica keys were rotated, and the retired ones deleted. The gate, the witnesses, the shard and the owner's archive were restored to before that. `gate recover` timed out with "signature block is empty".

**Cause.** The restored roster needs the deleted keys. A follower without its key replies with no signature, which the leader parsed as a malformed block. So no row of the runbook matched.

**Fix.** The error says whose `key_directory` lacks its replica key, including the leader's. The runbook's row for that message applies: copy the keys from the restored administrator's directory, and repeat the command.

**Test.** `simulation/test_deleted_replica_keys.py`, which failed without the fix. The same steps passed on real processes.

**Cost.** None. The command still waits for its timeout.
