# A full pipe blocked a watch

**Found by.** An independent tester (a model).

**How it showed.** With `--events -` and a stalled reader, the watch ignored SIGTERM and `/metrics` did not answer.

**Cause.** The write blocked the event loop.

**Fix.** The watch writes whole lines only while stdout has room, keeps the rest of one batch, and stores the cursor after it. Later events come from
the logs. A writer thread was rejected, because it would read copies that the audit is extending.

That lost a verdict that began and ended while the pipe was full, because no log records one. Each verdict is now appended to a file when it
occurs, until it is written. A queue in memory would have lost it at a SIGTERM. One in the cursor, which is rewritten whole, needed a limit of 1,000 and lost older verdicts.

**Test.** `tests/unit/audit/test_events.py`: `test_full_pipe_neither_blocks_the_watch_nor_loses_events`, `test_full_pipe_loses_no_verdict_beyond_one_batch` and
`test_verdict_that_ends_while_the_pipe_is_full_is_an_event`.

**Cost.** Two more synced writes for each change of verdict. While the pipe is full, the file grows by one line for each.

An independent tester (a model) found that the changed full-pipe test checked only one position of the stored cursor. It checks every field again.
Another agreed that the test with 1,002 verdicts is stricter than the expected failure that it replaced. On real processes, queued verdicts outlasted two SIGKILLs.
