# A command ignored SIGINT while stderr was a full pipe

**Found by.** An independent tester (a model).

**How it showed.** With `2>&1 | less`, `release` survived two signals.

**Cause.** The message about the signal blocked, and the next signal wrote it again.

**Fix.** The process exits with the signal's code if that message takes 2 s.

**Test.** `test_interrupted_command_ends_although_stderr_is_a_full_pipe`, which fails without the fix.

**Cost.** None.
