# A refill after a move dated earlier releases at the move

**Found by.** An independent tester (a model).

**How it showed.** After a move to another shard and the loss of the gate's disks, an audit with a new state directory dated a release 20 days after the version that merged it.

**Cause.** The new shard's first receipt covers every earlier entry. The former shard's receipts were lost with the gate, and that shard refuses the site's keys,
because it sees no later revocation.

**Fix.** A receipt that is more than 600 s later than the version that read a release does not date it: `delivered_at` is null. The true time is not recovered.
A release that was merged only after the move keeps the time of the move. Its log and receipts are the same as those of a release that the former shard
never received, for which that time is correct.

**Test.** `tests/unit/audit/test_recoveries.py`: `test_receipt_that_follows_the_merge_does_not_date_a_delivery`.
An independent tester (a model) reproduced the open case, a release that no version read before the move. Its strict expected failure is
`tests/integration/test_proposals.py`: `test_refill_after_a_move_does_not_postdate_an_unmerged_release`.
Discarding every time that a later shard signed was not tried: it would also discard the correct time of a backlog that left with the move.

**Cost.** A `delivered` release can have no `delivered_at`. A `delivery` event still has its receipt's time.
