# Two failed writes stopped a writer from loading rotated credentials

**Found by.** An independent tester (a model).

**How it showed.** Two concurrent writes without `name` failed for an expired session token. After its rotation, every later write failed too. 0.5.0 recovered.

**Cause.** The search for a retry's own part became the call's first request, and did not reload credentials after a denial.

**Fix.** The first request is the lookup of the failed parts, which does.

**Test.** `test_token_is_replaced_after_concurrent_failed_writes`.

**Cost.** None.
