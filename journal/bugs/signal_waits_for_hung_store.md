# Signals waited for a hung store

**Found by.** An independent tester (a model).

**How it showed.** SIGTERM and SIGINT took effect after 120 s.

**Cause.** Cancelling a task does not end its thread, and the event loop joins its threads on exit.

**Fix.** The calls of a release, or of the scheduler, form a set that a cancellation closes. Each waiting thread then gets an error.

**Test.** `test_cancelled_operation_leaves_no_thread_waiting_for_the_store`.

**Cost.** None known; not measured.
