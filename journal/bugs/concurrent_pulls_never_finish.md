# A fleet's pulls of a large model never finished

**Found by** an independent tester (a model).

**How it showed.** 340 sites pulled a model of 30 MiB together, and retried after each failure. 129 finished in 14 s, and no other in 150 s. Each replica then had
1,450 requests of clients that had gone. Separately, of 30 distinct downloads of 30 MiB from replicas with 20 Mbit/s each, one finished in 400 s.

**Cause.** A replica built replies in the order of arrival, from a queue without a bound, so each was ready only after its client's timeout. And beyond 256 MiB of
unsent replies, a server closed the one with the oldest progress, even if all were moving. Its client's retry then closed another.

**Fix.** A replica queues four requests for models, and tells further clients when to return. All 340 then finished in 42 s. A bound of eight was too long for a simulated
replica that needs 1 s for a reply. Dropping the requests of closed connections was not tried: the head of the queue would still be just before its timeout.

A server now closes a reply that has stalled for 60 s, or else the newest, so the older ones finish. All 30 then finished in 247 s, against 126 s for their bytes alone.

**Test.** `test_abandoned_downloads_do_not_time_out_a_later_one` and `test_later_replies_evict_the_oldest_only_if_it_has_stalled`.

**Cost.** A refused pull waits 0.5 to 3 s unless another replica has room. A pull in such a burst can still exceed its timeout and need repeating: 239 calls did.
Clients that read slowly on purpose can keep all but one body's share of the 256 MiB.

An independent tester (a model) agreed that the changed `test_equal_replies_share_memory_and_a_stalled_one_is_dropped` is stricter than before, and found that [slow pulls can abort a faster one](slow_site_evicts_faster_pull.md).
