# A hedge of an unordered listing omitted parts

**Found by.** An independent tester (a model).

**How it showed.** A mock listed 1,500 parts in the order of their hashes, and delayed the second page. `release` had 1,460 units and no warning, as on 0.3.0.

**Cause.** The hedge asked for the keys after the last listed one, although smaller keys were still to come.

**Fix.** After a page that is out of order, no hedge is sent. A hedge whose `start-after` is rejected no longer fails the listing either.

**Test.** `test_hedge_does_not_replace_a_page_that_only_a_continuation_token_reaches`.

**Cost.** In such a store, a stalled later page waits for its timeout of 120 s.
