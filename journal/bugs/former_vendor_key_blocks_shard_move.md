# What a former vendor key had signed blocked a shard move

**Found by.** An independent tester (a model).

**How it showed.** A leaked vendor key signed enrolments for 1,024 invented shards, which the model log recorded as in use. After `vendor rotate-key`, `vendor propose --shard` exited with 2 for every new shard. A service proposal of that key for an unknown shard also stopped `vendor propose`.

**Cause.** The list of shards counted every enrolment of any key that the vendor had ever had. `vendor propose` kept the move of any earlier proposal.

**Fix.** The list counts only enrolments that `revocations.json` admits, and each revocation of the operator's certificate starts a new list. Readers get the earlier lists too. `vendor propose` keeps an earlier proposal only if the registry has it or the newest key has signed it.

**Test.** `test_former_vendor_key_does_not_fill_the_list_of_shards` and `test_former_vendor_keys_service_proposal_blocks_nothing` in `integration/test_leak_responses.py`, and `unit/aggregator/test_used_shards.py`.

**Cost.** A directory without its `registry/proposals/` cancels a pending move from before the rotation. Revocations still ask each shard that a thief invented for an admitted site, which took minutes for 1,024 on a loaded machine.
