# A revoked key got a stale receipt

**Found by.** An independent tester (a model).

**Symptom.** One shard replica missed a key rotation, one lost its disk and the third was down. The revoked key repeated an old delivery, and got a
receipt for a smaller size than an earlier one.

**Cause.** That of [two receipted branches](k01_two_branches_get_receipts.md): an unverified replica counted for deliveries.

**Fix.** The same: only verified members count.

**Test.** `test_revoked_key_gets_no_reply_from_an_emptied_member_and_a_lagging_one`, and the `shard` simulator's `revoked-key` check.

**Cost.** The same wait.
