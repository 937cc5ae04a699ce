# One delivery can have two receipt times (open)

**Found by.** An independent tester (a model).

**How it showed.** One shard replica stored a delivery while its peers hung. An hour later they took the retry without it. It then signed the earlier
time, and they the later one.

**Cause.** Each replica dates the record that it stores, and replicas agree only on sizes and roots.

**Fix.** None. Two designs were built. Each passed the reproduction and the test below, and each caused a worse bug.

| Attempt | Result |
| --- | --- |
| Date the record by its checkpoint's cosignatures, which every copy of a delivery shares | A receipt no longer says when anything arrived. A delivery that first reached the shard 30 minutes after its checkpoint got a receipt from 30 minutes before |
| Append the time to the root in the agreed heads, so that the rule for conflicting branches drops a minority's time | With one replica down, and a copy of one delivery stored by each of the others one second apart, the site got only 503 for the 30 s of its call. Neither can yield, since it cannot know which time the third has confirmed. Replicas of 0.3.0 would also take every such head for a conflict |

Converging on the earliest or the latest time was not built: a majority may sign before it meets the other record, so there would still be two receipts.
Agreement on the time takes ballots, and so a second round trip and sync for each delivery, in a format that replicas of 0.3.0 reject.
Both times are moments at which a replica stored the delivery. Audits show the one that the gate committed, unless they had already stored an earlier one.

**Test.** `tests/unit/shard/test_endpoints.py`: `test_delivery_that_two_replicas_took_has_one_receipt_time`, which is expected to fail.

**Cost.** None.

**Review.** An independent tester (a model) agreed that both results follow from the designs, and are worse than the bug, which still reproduces. It did not rerun the attempts.
