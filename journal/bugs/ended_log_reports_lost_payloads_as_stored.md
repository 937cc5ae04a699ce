# An ended log's lost payloads were reported as stored

**Found by** an independent tester (a model).

**How it showed.** After a successor log, `mirror-behind` vanished, and a release that no shard had was `stored`.

**Cause.** Only the newest generation's mirror was compared with the receipts, and `stored` followed from the absence of that warning.

**Fix.** Each generation is compared, and the state directory keeps each shard's last head, so a silent shard changes nothing.

**Test.** `test_payload_that_an_ended_log_lost_at_the_shard_is_not_stored`. It fails without the fix.

**Cost.** If the gate has lost those entries too, the warning stays.
