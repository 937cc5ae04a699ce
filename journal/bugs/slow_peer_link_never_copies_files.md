# Four files never crossed a slow link between replicas

**Found by.** An independent tester (a model).

**How it showed.** With five replicas at 1 Mbit/s, 1 MiB in four files was `pending` after 150 s, and the leader had sent 17.9 MiB.

**Cause.** Each file had its own window, so 32 chunks shared the link. Each request ended after 20 s, also while its bytes arrived.

**Fix.** All files share one limit of requests for each member, on gates, the model log and shards. It starts at two, grows by one with each fast reply, and falls after a slow one. The timeout of a bulk call restarts with each byte of its reply.
The script then took 33 s and sent 3.7 MiB, in one run.

**Test.** `test_concurrent_files_share_one_window_on_a_slow_link` and `test_timeout_of_a_bulk_call_restarts_while_its_reply_arrives`. Both failed without the fix.

**Cost.** After 3 s without a request, a copy of several files needs up to two more round trips.

**Review of a changed check.** An independent reviewer (a model) accepts that the simulator's timeout excludes a bulk reply's transmission, because the product's does too, and a cut link still fails the call.
