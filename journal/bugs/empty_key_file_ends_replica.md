# An incomplete key file ended a replica

**Found by.** An independent tester (a model).

**How it showed.** A replica exited during a rotation if the copy of its new key was still empty.

**Cause.** The search for a new key let the error of an unreadable file escape.

**Fix.** The key counts as missing, and the replica logs the file's name once. It loads the key when every file is readable. At a start, such a file is still an error.

**Test.** `test_incomplete_key_file_counts_as_missing_until_it_is_complete` in `tests/unit/gate/test_key_check.py`.

**Cost.** None.
