# A new shard was accused of losing what it never signed for

**Found by** an independent tester (a model).

**How it showed.** During the copy after a move, audits warned of `mirror-behind`, and every `vendor_copy` was null.

**Cause.** Its head was compared with the former shard's receipts.

**Fix.** Each shard is compared with its own receipts. The last shard that signed for a payload, or showed it, decides `stored`.

**Test.** `test_next_shard_is_not_behind_the_receipts_of_the_former_one`. It fails without the fix.

**Cost.** None.
