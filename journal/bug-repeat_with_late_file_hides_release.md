# A late file hid the original release from a repeat

**Found by.** An independent tester (a model).

**How it showed.** After a file was added to a completed and released day, repeating `release` exited with 2.

**Cause.** The client validated the files before it asked the gate.

**Fix.** After an input error, it fetches the ledger. If every requested query is released, it returns the originals, with the error as a warning.

**Test.** `test_repeat_returns_the_original_even_if_the_files_are_now_refused`.
An independent tester (a model) agreed that `test_cancelled_operation_leaves_no_thread_waiting_for_the_store` is as strict: a real client replaces
the mock, which would have hidden `_release_files`, and the assertions are the same.

**Cost.** Bad input takes one more request, and up to 2 s more if the gate is down. The result is then the input error.
