# A shard reported an unconfirmed branch as delivered

**Found by.** An independent tester (a model).

**Symptom.** With a conflicting branch on one replica and another replica down, `/v1/window-status` called the window of the branch without a receipt
`delivered`. `/v1/mirrored-logs` answered 200 without the site's log, where the tester expected 503.

**Cause.** The operator's requests name many sites, so they leave out one that has diverged. The status then used the replica's own state.

**Fix.** The status of such a site is `missing`, with its evidence and nothing from either branch.

The new `/v1/site-logs` names the site with the reason. A merge defers it with that reason, also if no witness of the vendor knows the site,
and `fleet status` shows `unknown`.

`/v1/mirrored-logs` and `/v1/window-status` keep their replies, so the script, which calls those two, still exits with 1. Operators of 0.3.0 reject a field or
state that marks the site. A 503 would let one site block their merges, even if it were sent only for a request that names no other site:
they poll the sites that are behind by themselves, and defer the whole shard if that fails.
That 503 was built and run with two sites and an operator of 0.3.0. Its merge exited with 75, and its `fleet status` showed both sites as `unknown`, without the conflict.
With the omission, it merged the other site, deferred this one, and reported the conflict with exit code 1. So the attempt was dropped.

**Test.** `test_status_shows_no_unconfirmed_branch_and_hides_no_other_site`, `test_operator_names_a_diverged_site_and_reads_the_others`.
`test_endpoint_of_0_3_0_distinguishes_a_diverged_site_from_one_without_a_log` is expected to fail.

**Cost.** Until a majority holds one branch, the site's earlier windows are not shown as delivered either. A shard of 0.3.0 gets one more request for each read of a batch.
