# The socket watchdog aborted a pending handshake

**Found by.** An independent tester (a model).

**How it showed.** After one lost SYN, `outcomes import --sql` failed within a second, although its server was healthy.

**Cause.** [The watchdog](import_hangs_behind_dropping_queue.md) read the times of reception of a socket that had received nothing.

**Fix.** It judges only an established connection.

**Test.** `test_socket_without_a_completed_handshake_is_not_expired`, which fails without the fix.

**Cost.** None.
