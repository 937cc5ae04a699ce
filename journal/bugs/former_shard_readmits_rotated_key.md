# The model log accepted a rotated key again after a move

**Found by.** An independent tester (a model).

**How it showed.** A site moved and rotated its auditor key, which every replica of the model log then refused. Once the new shard stopped, all three served the model to that key.

**Cause.** The replica next asked the former shard, and replaced the chain that it knew with that shard's, which ends at the move.

**Fix.** A former shard's answer is ignored if the known chain extends it. So is that of a [restored shard](restored_shard_readmits_rotated_key.md).

**Test.** `test_model_log_finds_a_rotation_on_the_shard_that_a_site_moved_to`.

**Cost.** None in requests or formats. Speed: not measured.
