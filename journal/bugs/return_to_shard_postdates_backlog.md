# A return to a shard postdates a backlog

**Found by.** An independent tester (a model).

**How it showed.** Shard A was down while a release was logged. The site moved to B, which received it, and later back to A. After the gate lost its disks,
an auditor with a new state directory dated the release at A's return, 30 s after it had reached B.

**Cause.** The gate completes a former shard's copy one checkpoint at a time, so A signed late receipts that end before the move. [The earlier fix](refill_after_move_misdates_deliveries.md) saw only moves that a receipt covers.

**Fix.** A receipt also dates no release if it was signed after the time of a move that follows its last entry.

**Test.** `tests/unit/audit/test_recoveries.py`: `test_former_shard_does_not_date_releases_after_the_move`.

**Cost.** The rule compares the shard's clock with the log's. A release just before a move has no `delivered_at` if the shard's clock is ahead, or if the move's entry has an old time.
A shard whose clock is behind can still date a late receipt within that difference.
