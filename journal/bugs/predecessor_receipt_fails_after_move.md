# A repeated release failed its receipt check after a move

**Found by** an independent tester (a model).

**Symptom.** After a successor, a shard move and a refill, repeating a release that the predecessor log had delivered exited with 1.

**Cause.** The reply had the new shard's receipt, but only the rosters up to the predecessor's checkpoint, which do not name that shard.

**Fix.** The gate sends the whole chain if that prefix cannot verify a predecessor's receipt. The releaser then verifies the checkpoint
against the rosters of its own generation. Every other reply is unchanged, because a releaser of 0.3.0 accepts only the prefix.

**Test.** `test_predecessor_release_verifies_after_a_refill_from_a_later_shard` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** One signature check for a repeat from a predecessor log. A releaser of 0.3.0 still exits with 1 in this case.
