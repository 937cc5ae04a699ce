# A bad base version made a day unreadable

**Found by.** An independent tester (a model).

**How it showed.** After `mark_complete(base_version="3")`, neither a second call nor a release succeeded.

**Cause.** The value was encoded without validation.

**Fix.** The writer applies the release client's check before it writes anything.

**Test.** `test_invalid_base_version_does_not_complete_the_day`.

**Cost.** None known; not measured.
