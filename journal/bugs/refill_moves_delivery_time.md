# A refill moved a delivery time by up to 10 minutes

**Found by.** Independent testers (models), in loads with faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A shard was refilled 8 minutes after an upload and before any audit. The file was dated by its repeat | Requests within 600 s counted as one upload, which its last request dates | A record [states its replica's newest receipt](refill_hides_journal_gap.md). An upload that follows the file's receipt dates nothing |
| A gate was refilled, and two audited times of small payloads became 4 minutes earlier | While a file was uploading, later entries arrived, and the gate committed only the last receipt. The refill copied all of the shard's, and audits use the earliest | The auditor does not store a receipt that precedes a committed, covering one by at most 600 s |
| After a gate's refill, a time became 1 s earlier | The refill read [another shard replica's receipt](k29b_two_receipt_times.md) | The same |

Making the gate commit every receipt was rejected unbuilt. An audit takes a receipt that ends before an erasure's entry as evidence that a file arrived, and a receipt that the gate reads after the erasure would look the same.

**Test.** `unit/audit/test_refills.py` has a test for each row, and each failed without the fix. That of the first row now writes the records of 0.6.0, and expects the exact time. `test_refill_of_a_shard_is_journalled_as_a_repeat` shows that a gate writes them.

**Cost.** After a gate's refill, a new auditor can show an earlier receipt's time than an auditor that has a state directory. Both are times at which the shard had the payload.

**What remains.** An early refill by a gate of 0.5.0 still dates a file, and `test_early_refill_by_a_gate_of_0_5_0_does_not_date_a_file` is expected to fail.
