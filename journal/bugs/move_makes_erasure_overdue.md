# A move made a completed erasure overdue

**Found by** an independent tester (a model).

**How it showed.** In three of ten loads, an audit during a move warned of `erasure-overdue` against the new shard, and changed `vendor_copy` from `erased` to null.

**Cause.** The timeout ran from the command, also for a shard that the site joined later. That shard counted as a holder of payloads that the gate never sends it.

**Fix.** A shard's timeout starts no earlier than the move to it, and it holds no payload that was erased before the site first moved there. The erasure is `pending` until it signs.

**Test.** `test_move_takes_no_erasure_back_and_gives_the_next_shard_its_own_timeout` fails without the fix.

**Cost.** None.
