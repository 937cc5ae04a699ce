# A listing whose hedges all stalled was not repeated

**Found by.** An independent tester (a model).

**How it showed.** The store never answered the listings of one second, and `release` exited with 2 after 120 s.

**Cause.** All three attempts started within 0.45 s, and a listing's timeout exceeds the retry limit.

**Fix.** A listing gets a fourth attempt after 15 s. A read timeout was rejected, because it would fail a store whose listings take longer.
A stall that also covers the fourth attempt still ends after 120 s.

**Test.** `test_listing_whose_first_hedges_stall_is_repeated`. The tester's script ends after 17 s.

**Cost.** One more request for a listing that takes over 15 s.
