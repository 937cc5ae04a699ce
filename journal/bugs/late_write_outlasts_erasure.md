# A late write kept erased bytes for 10 minutes

**Found by.** An independent tester (a model).

**How it showed.** A store held a put until after a shard's statement of erasure. The object was still there 75 s later.

**Cause.** The worker had given up the put, so only the repeated removal could find the object, and the first repeat came after 10 minutes.

**Fix.** It comes after 30 s, and the interval still doubles.

**Test.** `test_write_that_follows_an_erasure_is_deleted` covers the repeat, but not its interval, which was checked on real processes. The simulator's final check now plants such a write in every seed.

**Cost.** Four or five more listings of a site's objects for each erasure.
