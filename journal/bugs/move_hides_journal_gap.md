# A move hid a lost send journal

**Found by.** An independent tester (a model).

**How it showed.** A file was delivered and erased, the leader's disk was emptied, and the site moved. A new auditor had no warning, and said that no journal recorded the file.

**Cause.** The gap check accepted a delivery to any shard, so the move's delivery of all entries filled the gap.

**Fix.** A release needs a journalled delivery to the shard that signed its earliest receipt. The auditor stores the ranges without one, warns `journal-gap`, and shows `is_send_recorded` as unknown there.
The script still failed after that, because the rosters before a delivery are journalled with its range, and counted as a send to an unknown shard. They no longer count.

**Test.** `unit/audit/test_release_states.py`: `test_delivery_to_the_next_shard_hides_no_lost_journal`. It failed without the fix.

**Cost.** One more field of `observations`. A refill of the same shard [needed another fix](refill_hides_journal_gap.md).
