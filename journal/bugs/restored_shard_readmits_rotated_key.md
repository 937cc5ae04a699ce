# The model log accepted a rotated key again after a shard restore

**Found by** a model that reviewed the fix of `former_shard_readmits_rotated_key`, on real processes, with direct addresses and through nginx.

**How it showed.** Every replica refused a rotated auditor key. With the gate down and the shard restored to before the rotation, all three served the model to it.

**Cause.** The present shard's answer always replaced the known chain.

**Fix.** Any shard's answer is ignored if the known chain extends it. A fork still replaces that chain.

**Test.** `test_model_log_keeps_a_rotation_that_a_restored_shard_lacks`.

**Cost.** If the site is restored too, the rotated key stays refused until the site delivers another roster or the replica restarts. Speed: not measured.
