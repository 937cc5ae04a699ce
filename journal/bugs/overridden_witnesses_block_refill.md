# Overridden witnesses blocked the refill of a shard

**Found by** an independent tester (a model).

**How it showed.** Two of four witnesses were lost, and the model log overrode them with another group. After two rotations of replica keys, the first shard lost its disks. It refused the model log from then on,
so no version could be merged. A restored shard refused a site's successor in the same way. Version 0.5.0 accepted both.

**Cause.** A regression of [confirmed links](../witnessed-links.md). The surviving witnesses never got the override, so their answer counted as a denial, and no replica key from before it signed any more.

**Fix.** `gate recover` and `model recover` send each witnessed override to the witnesses that it replaced, and the shard's error names the command. The shard's rule is unchanged: a denial is all that tells it a forged override from a real one.

**Test.** `test_recovery_sends_an_override_to_the_witnesses_that_it_replaced` and `test_model_log_refills_an_emptied_shard_after_an_override_and_rotations` in `tests/simulation/test_admin_branches.py`.

**Cost.** A recovery after an override waits for one call's timeout if a replaced witness hangs. The refill needs that command, which a site with a gate of 0.5.0 must run from 0.6.0.
