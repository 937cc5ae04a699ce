# A slow and a cut listing made a writer panic for good

**Found by** an independent tester (a model).

**How it showed.** Each later `mark_complete` raised RustPanic.

**Cause.** The slow attempt was cancelled. Python freed its stream outside the client's runtime, which poisoned the connection pool. Nothing repeated a cut listing.

**Fix.** An abandoned attempt runs to its end, and a listing whose body is cut is repeated twice.

**Test.** `test_listing_that_loses_to_its_hedge_is_not_cancelled`, and `test_listing_whose_body_is_cut_is_repeated`.

**Cost.** A stalled listing keeps its connection until its timeout.
