# A late file hid the original release from a repeat

**Found by.** An independent tester (a model).

**How it showed.** After a file was added to a completed and released day, repeating `release` exited with 2.

**Cause.** The client validated the files before it asked the gate.

**Fix.** After an input error, it fetches the ledger. If every requested query is released, it returns the originals, with the error as a warning.

**Test.** `test_repeat_returns_the_original_even_if_the_files_are_now_refused`.
An independent tester (a model) agreed that `test_cancelled_operation_leaves_no_thread_waiting_for_the_store` is as strict: a real client replaces
the mock, which would have hidden `_release_files`, and the assertions are the same.

**Cost.** Bad input takes one more request, and up to 2 s more if the gate is down. The result is then the input error.

**Review.** An independent tester (a model) accepted this entry of `EXPECTED_DIFFERENCES` in `tests/upgrade/interface.py`. Run against 0.3.0 without it, the check shows only exit code 0 in place of 2, without `ok` and `error`,
for an absent file of a released window. A retry must return the original, and the changelog has the upgrade step. The added command for an unreleased window shows no difference, so the check still covers an absent file.
