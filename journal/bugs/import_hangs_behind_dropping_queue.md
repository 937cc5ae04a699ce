# An import hung while its own machine's queue dropped every packet

**Found by.** An independent tester (a model).

**How it showed.** With a queue of length 0 on the interface, `outcomes import --sql` never ended.

**Cause.** Linux takes such a drop for local congestion, and counts no keepalive probe. ADBC exposes neither its socket nor a timeout, and a timeout on the query would end a slow, healthy one.

**Fix.** A thread finds the sockets that were opened during the import, and shuts one down once nothing has arrived on it for longer than its own keepalive settings allow. The command then exits with 75.

**Test.** `test_import_ends_if_the_local_queue_drops_every_packet`, which fails without the fix, and `test_slow_query_outlasts_the_keepalive_timeout`.

**Cost.** On Linux, the import lists its file descriptors once a second.
