# A shard replica's catch-up missed a state that moved between its peers

**Found by.** The shard's developer (a model) suspected it, and an independent tester (a model) reproduced it.

**How it showed.** Members 0, 1 and 2 of five held a receipted entry, and 0 and 1 lost their disks. Member 0 listed the empty member 1, which then caught up from 2. Then 2 lost its disk, and only now answered 0.
Member 0 became verified without the entry, and a read of members 0, 3 and 4 returned the earlier size. Never had more than two members lacked their data.

**Cause.** A catch-up combined listings from different times. That is sound only for incarnations that ran together.

**Fix.** A catch-up keeps the incarnations of the simultaneous states from which it chose its sources. An unverified listing or agreement of a later incarnation starts it again.

**Test.** `simulation/test_shard_catch_up.py`, with the second loss before the listing and before the exchange. Both failed without the fix.

**Cost.** One more round trip for each differing key while both replicas are unverified. A peer of 0.6.0 reports no incarnation with its state, so it is not checked.
The check also prevents the loss in `run_answer_from_lost_disk`, so that script disables it to test the older rule by itself.
