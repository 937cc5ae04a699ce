# A signal handler's write to a store deadlocked

**Found by.** An independent tester (a model).

**How it showed.** A timer's handler wrote during an agent's first write to a store. Of 12 agents, 6 never exited, also on 0.3.0.

**Cause.** The first request imported uvloop and started its loop under a lock that was not reentrant.

**Fix.** The lock is reentrant, and uvloop is imported with the store's client.

**Test.** `test_signal_handler_writes_while_the_request_loop_starts`.

**Cost.** Such a handler can leave one idle thread. Speed was not measured.
