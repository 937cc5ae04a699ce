# A connection reset failed a conditional upload

**Found by.** An independent tester (a model).

**How it showed.** `mark_complete` raised InputError after one reset. Once parts were uploaded conditionally too, so did `write_rows`.

**Cause.** The client repeats only idempotent requests after a broken connection, and takes no conditional upload for one.

**Fix.** The store layer repeats it, for about 30 s. Its callers already treat a conflict as possibly their own upload.

**Test.** `test_upload_is_repeated_after_a_connection_reset`.

**Cost.** None known; not measured.
