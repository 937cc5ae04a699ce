# An erasure stayed confirmed after a restore had undone it

**Found by** an independent tester (a model).

**How it showed.** A shard was restored onto disks without room for a compaction. Audits said `erased` while every replica held the payload.

**Cause.** The shard signed no statement until a removal had finished, so the earlier one stayed in force.

**Fix.** A replica that lacks the space reports what its last compaction removed, so the shard signs a statement that retracts the rest. The event of an empty statement has no `vendor_copy`.

**Test.** `test_statement_waits_for_a_reachable_replica_whose_disk_is_too_full_to_compact`, which expected no statement and now expects an empty one. It fails without the fix.

**Cost.** None.

**Review.** An independent reviewer (a model) found `test_shard_erasure.py` as strict as before: an empty statement claims nothing.
