# A restored shard asked only replaced witnesses for a revocation

**Found by** an independent tester (a model).

**How it showed.** After a shard's backup, a site moved to other witnesses and rotated its auditor's key. The shard was restored, and the revoked key read three payloads although every witness answered.

**Cause.** The replaced witnesses' chain ends with their replacement, and still lists the key. The shard and the model log took that as its confirmation.

**Fix.** If that chain names other witnesses, they are asked in turn.

**Test.** `test_shard_that_missed_a_change_of_witnesses_asks_the_new_ones` in `tests/unit/aggregator/test_stolen_keys.py`, which fails without the fix.

**Cost.** One more round for each change of witnesses that both the service and the request lack.
