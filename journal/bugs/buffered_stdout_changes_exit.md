# The last flush of stdout hangs or changes the exit code

**Found by.** An independent tester (a model).

**How it showed.** A command that was blocked on a full pipe hung after SIGINT, and `--help >/dev/full` exited with 120. [An earlier fix](unbuffered_stdout_truncates_result.md) extended both to `PYTHONUNBUFFERED=1`; without it, 0.3.0 has them too.

**Cause.** On exit, the interpreter writes the buffered bytes again.

**Fix.** A command that fails points stdout at the null device before it exits.

**Test.** `test_failed_write_is_not_repeated_at_exit`.

**Cost.** None known.
