# An import waited for hours for a lost server

**Found by.** An independent tester (a model).

**How it showed.** The server's packets were dropped during the query, and `outcomes import --sql` still ran after 180 s.

**Cause.** libpq's keepalives default to the kernel's, whose first probe follows after two hours.

**Fix.** The connection probes after 30 s of silence, and ends after 60 s without an acknowledgement. A URI's own parameters override that.

**Test.** `test_postgres_connection_probes_a_silent_server` reads the socket's timer, and fails without the fix. The script dropped packets in the
sender's own queue, which Linux takes for local congestion, so that no probe counts. That form has [its own fix](import_hangs_behind_dropping_queue.md). A copy that drops them on arrival, as a
lost server does, hangs without the fix and passes with it.

**Cost.** None.

**Review.** An independent reviewer (a model) found the copy as strict for a lost server, with the same timeout and exit code; it does not cover
packets that the importing machine's own queue drops.
