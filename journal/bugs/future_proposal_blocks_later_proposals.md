# One wrong clock blocked `plan propose` for a year

**Found by** an independent tester (a model).

**How it showed.** After a proposal from a clock that was a year ahead, the shards refused every later one.

**Cause.** Shards order proposals by their signed time, which was the operator's clock alone.

**Fix.** A new proposal's time is at least one second after the newest one on a shard or in the operator's archive. Refusing future times on the shard would not have repaired stored proposals, and would trust the shard's clock.

**Test.** `test_new_proposal_replaces_one_from_a_clock_that_was_ahead`. The test that a shard refuses an older proposal now sends one directly.
An independent tester (a model) agreed that it is as strict: the shards get the same signed proposal, must refuse it, and must both still serve the newer one.

**Cost.** `plan propose` first reads each shard's inventory.
