# A removal before a shard's refill discarded payloads with receipts

**Found by.** An independent tester (a model).

**How it showed.** `vendor remove-site` without `--erase` ran after a shard was emptied or restored, and before the gate's next delivery. The shard then declined two unmerged payloads for good.
The `admin-erasure` seeds 770053 and 9100005 had the same cause: only a stopped shard replica held a witnessed payload, and the removal deleted it. The oracle was right.

**Cause.** The declined start came from the present mirrors and the last version alone. It was also read only before the removal was logged, so it missed a release that arrived in between.

**Fix.** The start also follows the longest log that the site's witnesses show, because every receipt is for a witnessed entry. Their quorum is judged by the newest roster that they prove.
While too few answer, the removal is logged without a start, nothing is declined, and the command exits with 75. The command that logs a removal reads the start again afterwards.

**Test.** `simulation/test_deletions.py`: `test_removal_before_a_refill_*`, `test_removal_keeps_a_payload_that_was_delivered_while_it_ran` and `test_removal_keeps_a_payload_that_only_a_stopped_shard_replica_holds`. They failed without the fix.

**Cost.** The command calls the vendor's witnesses. It takes a second roster change if they are silent or a release overlaps it.

**Review.** An independent reviewer (a model) found the changed `test_witness_that_stays_busy_costs_one_timeout_for_all_batches` as strict: it compares the whole verdict, now with its count of silent witnesses, within the same time limit.
