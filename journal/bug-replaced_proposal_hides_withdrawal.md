# A second proposal let a merge use withdrawn releases

**Found by** an independent tester (a model).

**How it showed.** A site with only its own witnesses moved while its shard was down, and withdrew while the model log was down. The vendor proposed the former shard again.
With the new shard down, a merge used both withdrawn releases, and only warned that the site was unchecked.

**Cause.** The registry recorded the move, but the former shard's enrolment replaced it, and the proposal no longer named the unreachable shard.

**Fix.** An unchecked site is deferred if the registry's shard is unreachable, unless the mirrored roster chain shows that the site has left it.
That misses a return to an earlier shard, if the shard in between lacks it and the proposal was replaced.

**Test.** `test_unreachable_shard_in_the_registry_defers_a_site_until_it_left`.
`test_withdrawal_binds_after_a_return_to_an_earlier_shard` is expected to fail.

**Cost.** During a shard's outage, a merge reads the chains of such sites once more. Speed: not measured.
