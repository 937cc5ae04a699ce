# A shard's refill hides a lost send journal

**Found by.** An independent tester (a model), in a load with faults. It is open.

**How it showed.** A gate lost its journals, and then refilled a restored shard. A new auditor had no `journal-gap`, and `is_send_recorded` was false for payloads that had been delivered and erased. An auditor that had read the journals before did warn.

**Cause.** Any journalled delivery to the receipt's shard [fills the gap](move_hides_journal_gap.md), and a refill is one.

**Why it is open.** No fix was built. Rejecting a delivery that is much later than its receipt relies on the replica's clock, so a fast one would cause a false gap. It also misses a gate that took its receipts from the refilled shard.
An exact fix needs a record of each journal's start outside that journal.

**Test.** `unit/audit/test_known_refill_issues.py`: `test_refill_of_a_shard_hides_no_lost_journal` is expected to fail.
