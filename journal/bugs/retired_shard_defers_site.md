# A declined move to a retired shard deferred a site, and no error named the remedy

**Found by** an independent tester (a model).

**How it showed.** A site with only its own witnesses declined a move. The vendor stopped that shard and deleted it from `operator.toml`, as documented.
The merge exited with 75, and `vendor propose` exited with 2 and claimed that the site was on that shard.

**Cause.** An unchecked site [waits for its proposed shard](former_shard_hides_withdrawal.md). A merge cannot tell a retired shard from one that an outdated file lacks.

**Fix.** The deferral stays. Its reason names the command that cancels the proposal, the documented retirement includes that step, and `vendor propose` no longer makes that claim.

**Test.** `test_deferral_for_a_retired_shard_names_its_remedy`.

**Cost.** One command for each such site.
