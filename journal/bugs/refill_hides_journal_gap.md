# A shard's refill hid a lost send journal

**Found by.** An independent tester (a model), in a load with faults.

**How it showed.** A gate lost its journals, and then refilled a restored shard. A new auditor had no `journal-gap`, and `is_send_recorded` was false for payloads that had been delivered and erased. An auditor that had read the journals before did warn.

**Cause.** Any journalled delivery to the receipt's shard [filled the gap](move_hides_journal_gap.md), and a refill is one.

**Fix.** Two rules, of which neither reads a clock. A record states the size of its replica's newest receipt, and a release needs a delivery that preceded its receipt.
A receipt also ends where a delivery does, so a delivery that ends after a release's earliest receipt is not its first. That rule also covers the records of 0.5.0.

**Test.** `unit/audit/test_refills.py`: `test_refill_of_a_shard_hides_no_lost_journal` and `test_repeat_of_the_last_delivery_hides_no_lost_record`. They failed without the fix.

**Cost.** One more element in a journal record, which older readers ignore.

**What remains.** A refill by a gate of 0.5.0 hides the loss of a journal that had only the last delivery. Only that replica's clock tells the two requests apart, and a fast one would cause a false gap.
`test_refill_by_a_gate_of_0_5_0_hides_no_lost_record` is expected to fail.
