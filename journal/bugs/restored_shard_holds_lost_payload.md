# Audits said that no shard had a payload that a restored shard held

**Found by** an independent tester (a model).

**How it showed.** The gate logged the loss of a file, and the shard was then restored from a backup that had it. `vendor_copy` stayed `lost`.

**Cause.** Audits took the logged loss for the present state.

**Fix.** Each cross-check asks the shard for the last chunk of each lost file that is not erased. The state directory and the bundle keep the last answer, and `vendor_copy` is `stored` while the shard serves it.

**Test.** `test_lost_payload_is_stored_while_a_restored_shard_serves_it`. The script that showed the bug on real processes passed, and was removed from the expected failures.

**Cost.** One request for each lost file in each cross-check, within 1.5 s in all, newest first. An audit of such a site waits that long while a shard replica is down. A former shard answers no auditor, so it keeps its last answer.
