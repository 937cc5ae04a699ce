# A merge used withdrawn releases from a site's former shard

**Found by** a model that tested withdrawals during quota refusals, on real processes.

**How it showed.** A site with only its own witnesses left a shard that had too little space to store the move. `policy withdraw --all` then exited with 0, while the model log was down.
With the former shard restarted and the new one down, a merge used all 24 withdrawn releases, and only warned that the site was unchecked.

**Cause.** A merge trusted a reachable former shard to know of every move, but the gate delivers that roster to it afterwards, and may fail to.

**Fix.** While any shard is unreachable, a merge defers each [unchecked site](unaccepted_move_defers_checked_site.md) that has a service proposal, or another enrolment than the registry's.
It also defers one whose proposal names a shard that `operator.toml` lacks. A first fix deferred only the sites that were offered the unreachable shard, which
[a later proposal](replaced_proposal_hides_withdrawal.md) defeated.

**Still open** if `operator.toml` lacks the new shard and the proposal was replaced too. With a registry from before the move, no file or reachable service then names that shard.
They hold what they would for a site that declined a move to a shard that was since removed, and deferring that site would never end.

**Test.** `test_site_is_deferred_while_its_proposed_shard_is_unreachable`, and `test_withdrawal_binds_after_a_move_that_the_operators_files_lack`, whose case `both` is expected to fail.

**Cost.** An unchecked site with a proposal waits during any shard's outage, and until a retired shard is deleted from `operator.toml`. A merge makes one more request
for each page of 32 slots that has an unchecked site, one after another, which was not measured. Reading every page in every merge failed
`test_replaced_model_log_replica_gets_no_version`. Parsing 1,000 proposals took 0.05 s.
