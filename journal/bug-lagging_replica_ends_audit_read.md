# A lagging gate replica makes an audit incomplete

**Found by.** The simulator.

**How it showed.** Seed 9500240 of the `paths` simulator, one of 20,000. The auditor could not reach the leader, which could not reach one follower. The audit ended with "no receipt of a known shard was served". It was not tried on real processes.

**Cause.** The head came through the current follower, but any replica may answer for leaves and receipts. The lagging one returned an empty page, which `SiteReader` takes as final.

**Fix.** Open, with no attempt yet. An empty page should count as that replica's failure within the call, without making a gate that has lost the entries cost a whole timeout.

**Test.** `test_audit_continues_after_an_empty_page_of_a_lagging_replica` is expected to fail.

**Cost.** None.
