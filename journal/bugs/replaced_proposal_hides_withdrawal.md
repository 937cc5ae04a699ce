# A second proposal let a merge use withdrawn releases

**Found by** an independent tester (a model).

**How it showed.** A site with only its own witnesses moved while its shard was down, and withdrew while the model log was down. The vendor proposed the former shard again.
With the new shard down, a merge used both withdrawn releases, and only warned that the site was unchecked.

**Cause.** The registry recorded the move, but the former shard's enrolment replaced it, and the proposal no longer named the unreachable shard.

**Fix.** An unchecked site with any proposal [waits for every shard](former_shard_hides_withdrawal.md). A first fix waited for the registry's shard, unless the mirrored chain showed
that the site had left it. That missed a return to that shard, and an outdated registry.

**Test.** `test_withdrawal_binds_after_a_return_to_an_earlier_shard` and `test_site_with_a_replaced_proposal_waits_for_every_shard`.
The latter used to require a merge while a shard that the site had left was down. It now requires a deferral, and the merge once `operator.toml` omits that shard.
An independent tester (a model) agreed that it is as strict about withdrawals, and that the availability which it no longer requires is the fix's cost.

**Cost.** That deferral.
