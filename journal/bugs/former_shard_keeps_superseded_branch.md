# A former shard on a superseded branch serves a revoked key

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** Restores left a former shard with a roster branch that a successor superseded. `roster rotate-key auditor` succeeded, with its usual warning about a former shard, and that shard still served its entries to the former key two minutes later.

**Cause.** A shard leaves its branch only with the successor's first delivery, which a former shard never gets. It asked the witnesses about a key only at that key's first read, and took any other branch in their reply as no revocation.

**Fix.** A shard asks again about an auditor's key that reads entries or files, once the last answer is 60 s old, and follows a chain that supersedes its own. Only a reported revocation changes a current key's status, so silent witnesses block no further read. Keeping the gate's chain in memory was rejected on paper: it reaches one replica, and a restart loses it.

**Cost.** At most one round of witness requests a minute, for each shard replica and auditor's key that reads. Hung witnesses delay that read by about 1 s.

**Open.** A replica's key is still checked once, on the stored branch. A recovery can read that branch with a former replica key, and a refusal could block it.

**Test.** `simulation/test_superseded_shard.py`. `simulation/test_known_restore_issues.py`: `test_former_shard_on_a_superseded_branch_refuses_a_revoked_replica_key` is a strict expected failure.
