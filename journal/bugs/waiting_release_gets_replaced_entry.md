# A waiting release got the entry that had replaced its own

**Found by.** An independent tester (a model).

**How it showed.** `release` exited with 1, `release-key`, when `gate recover` discarded the unwitnessed entry for which it was waiting.

**Cause.** The request kept the entry's index across its waits.

**Fix.** It looks the index up again before it replies, and has the client repeat the request if that changed.

**Test.** `test_waiting_release_does_not_get_the_entry_that_replaced_its_own`.

**Cost.** One more index lookup for each released query.
