# The process crashed on exit after a store error

**Found by.** An independent tester (a model).

**How it showed.** SIGSEGV ended a third to a half of the runs that rejected a file while others were prefetched.

**Cause.** A thread of the client enters the interpreter to complete each call, even a cancelled one, and did so during finalization.

**Fix.** The client has no shutdown function, but it holds a call's future until it is done. So an exit handler cancels the calls, and waits
up to 5 s until a weak set of their futures is empty. `os._exit` was rejected, because it would not help programs that use the Python API.
All 40 runs of the reproduction then exited with 2.
At first, 4 of 80 exits waited the whole 5 s, because PyO3 defers a reference that is dropped without the GIL until its next call. Each poll
now makes one. After that, 1 of 500 exits had a call after the handler, so it also waits for the loop's tasks.

**Test.** `test_process_exits_only_after_the_client_has_dropped_its_calls`.

**Cost.** One more task for each request. 500 objects took 1.68 to 1.96 s of CPU time with the mock, against 1.72 to 1.91 s.
