# A restored former shard served revoked keys for good

**Found by.** An independent tester (a model).

**How it showed.** A site moved to another shard and rotated two keys. The former shard was then restored from an earlier backup, and both revoked keys read
every payload there.

**Cause.** The gate sent each chain once, and recorded that in a replicated setting.

**Fix.** The gate stores no progress. It sends the chain in each term and at each recheck, also to the present shard while no receipt covers the roster.

**Test.** `unit/gate/test_quota_refusals.py::test_restored_former_shard_gets_the_rosters_again`, which fails without the fix.

**Cost.** One journalled request to each former shard at each recheck. A gate keeps retrying a retired shard once an hour.

An independent reviewer (a model) found that the mutation `revocation-is-not-confirmed` still shows that the oracle detects a served key, but no longer that the command's own wait is needed, which `integration/test_vendor_revocation.py` covers.
