# A restored former shard was overdue for good

**Found by** an independent tester (a model).

**How it showed.** It held no payload, and audits warned of `erasure-overdue`.

**Cause.** The audit expected a statement up to the shard's last receipt. The shard signs up to its last entry, and no gate refills it.

**Fix.** The auditor reads a former shard's sizes, and expects no statement for entries that it lacks. Extending the rule at the shard was rejected: it cannot see whether a later command lengthened the retention.

**Test.** `test_restored_former_shard_owes_no_statement_beyond_its_entries`. It fails without the fix.

**Cost.** A new endpoint, `/v1/mirror-sizes`, and one request to each former shard in a cross-check.
