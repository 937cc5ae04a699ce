# A closed standard stream ended a server

**Found by.** An independent tester (a model).

**How it showed.** Started with `2>&-`, a server exited with 70. With `<&-` or `>&-`, it aborted with 134 on SIGTERM.

**Cause.** Python sets a closed stream to `None`. Its descriptor was reused, and libuv asserts that it never closes a descriptor below 3.

**Fix.** The command line first opens each closed stream on `/dev/null`.

**Test.** `tests/unit/cli/test_main.py`.

**Cost.** None.
