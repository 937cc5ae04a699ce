# A shard reported an unconfirmed branch as delivered

**Found by.** An independent tester (a model).

**Symptom.** With a conflicting branch on one replica and another replica down, `/v1/window-status` called the window of the branch without a receipt
`delivered`. `/v1/mirrored-logs` answered 200 without the site's log, where the tester expected 503.

**Cause.** The operator's requests name many sites, so they leave out one that has diverged. The status then used the replica's own state.

**Fix.** The status of such a site is `missing`, with its evidence and nothing from either branch.

**Not fixed.** Both replies are still 200, and so lack a delivery that has a receipt; the script still exits with 1. A 503 would let one site block its batch, even
if it were sent only for a request that names no other site: a merge polls the sites that are behind by themselves, and defers the whole batch if that fails. Operators of 0.3.0
reject a field or state that marks the site. A merge defers the site, and `fleet status` shows `behind`, because its witnesses know a longer log.

**Test.** `test_status_shows_no_unconfirmed_branch_and_hides_no_other_site`. `test_read_of_a_diverged_site_has_its_log_or_fails` is expected to fail.

**Cost.** Until a majority holds one branch, the site's earlier windows are not shown as delivered either.
