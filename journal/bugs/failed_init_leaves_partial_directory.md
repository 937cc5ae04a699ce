# A failed `site init` could not be repeated

**Found by.** An independent tester (a model).

**How it showed.** On a full disk, `site init` left a partial directory, which had to be deleted by hand.

**Cause.** The command requires an empty directory, and removed nothing after an error. So did `vendor init`.

**Fix.** After an error or SIGINT, both empty the directory again. A directory that was not empty is never touched. SIGTERM, SIGKILL or a crash of the machine runs no cleanup.

**Test.** `test_init_can_be_repeated_after_a_write_error` in `tests/unit/cli/test_main.py`.

**Cost.** None.
