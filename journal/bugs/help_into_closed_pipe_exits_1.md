# Help into a closed pipe exited with 1

**Found by.** An independent tester (a model).

**How it showed.** `egressgate --help | true` exited with 1, which means a failed verification.

**Cause.** Typer prints the help itself, and calls `sys.exit(1)` on EPIPE.

**Fix.** That exit becomes 75, as for every other result that cannot be written.

**Test.** `test_help_into_a_closed_pipe_is_not_a_failed_verification` in `tests/unit/cli/test_main.py`.

**Cost.** None.
