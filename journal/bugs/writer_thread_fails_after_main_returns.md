# A wide cell could not be written after the main thread returned

**Found by** an independent tester (a model).

**How it showed.** A worker thread or an `atexit` handler got RuntimeError for a cell of 256 KiB.

**Cause.** An executor refuses work from then on.

**Fix.** `submit_call` then runs the call on its own thread. It also replaces the check in `map_requests`, after which the main thread could still end.

**Test.** `test_wide_cell_is_written_after_the_main_thread_returns`.

**Cost.** None.
