# One site's erasures stopped retention and every merge

**Found by** an independent tester (a model).

**How it showed.** Concurrent notices took a site past 4,096 rules. Other sites' payloads then outlived their retention without any error, and every merge failed.

**Cause.** The limit applied to every later fact of that site, also the shard's own. The error ended the retention task, whose failure was reported only when the node stopped, and failed the merge's whole batch.

**Fix.** The limit refuses only a proof that adds rules. Witnesses see no entry, so a site can still pass it with witnessed commands, which now affects nobody else. A failed background task stops its shard replica or witness, and an error in one site's log fails no such task. A reply to a merge counts erased ranges towards its size.

A test with 4,096 logged ranges then found that their statement exceeded the limit of a note, so that `policy erase` failed from about 1,500 ranges on. That statement may now have 4 MiB.

**Test.** `test_log_with_the_most_erased_ranges_is_merged_and_gets_its_statement`, `test_site_above_the_rule_limit_stops_no_retention_and_no_merge` and `test_failed_background_task_stops_its_node`.

**Cost.** A defect in a background task now stops the node.
