# A merge used withdrawn releases from a site's former shard

**Found by** a model that tested withdrawals during quota refusals, on real processes.

**How it showed.** A site with only its own witnesses left a shard that had too little space to store the move. `policy withdraw --all` then exited with 0, while the model log was down.
With the former shard restarted and the new one down, a merge used all 24 withdrawn releases, and only warned that the site was unchecked.

**Cause.** A merge trusted a reachable former shard to know of every move, but the gate delivers that roster to it afterwards, and may fail to.

**Fix.** While a shard is unreachable, a merge reads the service proposals, and defers each [unchecked site](bug-unaccepted_move_defers_checked_site.md) that was offered that shard.
`vendor propose` [records accepted moves in the registry](bug-replaced_proposal_hides_withdrawal.md) before it replaces a proposal. An outdated registry, or an `operator.toml` without the new shard, can still miss such a move.

**Test.** `test_site_is_deferred_while_its_proposed_shard_is_unreachable`.
`test_withdrawal_binds_after_a_move_that_the_operators_files_lack` is expected to fail.

**Cost.** An unchecked site that has not accepted the move waits too. During a shard's outage, a merge makes one more request for each page of proposals.
