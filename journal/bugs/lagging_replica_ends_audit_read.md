# A lagging gate replica makes an audit incomplete

**Found by.** The simulator.

**How it showed.** Seed 9500240 of the `paths` simulator, one of 20,000. The auditor could not reach the leader, which could not reach one follower. The audit ended with "no receipt of a known shard was served". It was not tried on real processes.

**Cause.** The head came through the current follower, but any replica may answer for leaves and receipts. The lagging one returned an empty page, which `SiteReader` took as final.

**Fix.** After an empty page, the auditor asks again for up to 3 s, and in that call an empty page counts as its replica's failure.
A limit of 1 s failed: a replica that cannot reach the witnesses delays each read that long.

**Test.** `test_audit_continues_after_an_empty_page_of_a_lagging_replica`.

**Cost.** If no reachable replica has the page, the auditor turns to the mirror up to 3 s later.
