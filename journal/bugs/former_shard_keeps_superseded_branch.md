# A former shard on a superseded branch serves a revoked key

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** Restores left a former shard with a roster branch that a successor superseded. `roster rotate-key auditor` succeeded, with its usual warning about a former shard, and that shard still served its entries to the former key two minutes later.

**Cause.** A shard leaves its branch only with the successor's first delivery, which a former shard never gets. It asks the witnesses about a key only at that key's first read, so a key that had not read since the shard's start was refused.

**Open.** No fix was tried, because it was reproduced just before the release. The shard must store the superseding chain and still let a recovery read the other branch's entries.

**Test.** `simulation/test_known_restore_issues.py`: `test_former_shard_on_a_superseded_branch_refuses_a_revoked_key`, a strict expected failure.
