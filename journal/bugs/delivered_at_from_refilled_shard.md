# A refill postdated a delivery

**Found by.** An independent tester (a model).

**How it showed.** An audit without the gate stored the receipt of a refilled shard. `delivered_at` stayed ten days late after the gate returned.

**Cause.** The first receipt that the auditor saw for a size was kept, and the smallest size dated an entry.

**Fix.** The gate's receipt replaces a later one, and the earliest receipt that covers an entry dates it. Taking the earliest from any source was
rejected, because a shard could then replace the gate's.

**Test.** `tests/unit/audit/test_recoveries.py`: `test_receipt_of_a_refilled_shard_does_not_postdate_a_delivery`.

**Cost.** One query for each new receipt; not measured. A `delivery` event that was already written keeps its time.
