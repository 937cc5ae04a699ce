# A refill after a move dated earlier releases at the move

**Found by.** An independent tester (a model).

**How it showed.** After a move to another shard and the loss of the gate's disks, an audit with a new state directory dated a release 20 days after the version that merged it.

**Cause.** The new shard's first receipt covers every earlier entry. The former shard's receipts were lost with the gate, and that shard refuses the site's keys,
because it sees no later revocation.

**Fix.** A receipt that is more than 600 s later than the version that read a release does not date it: `delivered_at` is null. The true time is not recovered.
Nor does a receipt date a release if another shard than that of the release's roster signed it, or if it covers a later move.

**Test.** `tests/unit/audit/test_recoveries.py`: `test_receipt_that_follows_the_merge_does_not_date_a_delivery` and `test_new_shard_does_not_date_releases_before_the_move`.
An independent tester (a model) reproduced the case of a release that no version read before the move:
`test_refill_after_a_move_does_not_postdate_an_unmerged_release` in `tests/integration/test_proposals.py`.

**Cost.** A `delivered` release can have no `delivered_at`. That includes a backlog that left with the move, whose log and receipts are the same as after lost receipts. A `delivery` event still has its receipt's time.
