# `site close` closed a site and exited with 2

**Found by.** An independent tester (a model).

**How it showed.** With a directory or a read-only location as `--export`, the site was closed for good, but the command exited with 2 and did not mention the closure.

**Cause.** Before the closure, only the existence of the parent directory was checked.

**Fix.** The command first checks the path and creates a temporary file beside it. A write that still fails, as on a full disk, exits with 75 and says that the site is closed.

**Test.** `tests/integration/test_bad_input.py` and `tests/integration/test_failed_output.py`.

**Cost.** None.
