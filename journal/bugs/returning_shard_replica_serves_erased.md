# A shard replica that had missed an erasure served the payloads

**Found by.** An independent tester (a model).

**How it showed.** One replica of a former shard was down during `policy erase`. For about 1 s after its start, it returned the erased payload to the operator.

**Cause.** A read agreed with a majority on the site's entries, but not on its erasures, which a former shard stores under another key. A replica that knew of
none did not ask. One that was only cut off had the same gap.

**Fix.** Each of the four reads of payloads, and a merge's list of logs, first agrees on the site's erasures too.

**Test.** `simulation/test_shard_erasure.py::test_replica_that_missed_a_notice_serves_no_erased_payload`, whose four cases fail without the fix.

**Cost.** One more round trip between the replicas for each such read and site. Deliveries are unchanged.
