# One delivery can have two receipt times

**Found by.** An independent tester (a model).

**How it showed.** One shard replica stored a delivery while its peers hung. An hour later they took the retry without it. It then signed the earlier
time, and they the later one.

**Cause.** Each replica dates the record that it stores, and replicas agree only on sizes and roots.

**Failed attempts.** Two designs made the shard sign one time. Each passed the reproduction, and each caused a worse bug.

| Attempt | Result |
| --- | --- |
| Date the record by its checkpoint's cosignatures, which every copy of a delivery shares | A receipt no longer says when anything arrived. A delivery that first reached the shard 30 minutes after its checkpoint got a receipt from 30 minutes before |
| Append the time to the root in the agreed heads, so that the rule for conflicting branches drops a minority's time | With one replica down, and a copy of one delivery stored by each of the others one second apart, the site got only 503 for the 30 s of its call. Neither can yield, since it cannot know which time the third has confirmed. Replicas of 0.3.0 would also take every such head for a conflict |

Converging on the earliest or the latest time was not built: a majority may sign before it meets the other record, so there would still be two receipts.
Agreement on the time takes ballots, and so a second round trip and sync for each delivery, in a format that replicas of 0.3.0 reject.

**Fix.** Both times are true: each is when one replica stored the delivery. The gate already agrees on one receipt, through Raft, so audits use that one. A receipt that only the shard has served
is provisional, and the gate's replaces it, whatever its time or size. The replaced note stays in the state directory. Using the earliest time was rejected: an audit that never met that replica would differ.

**Test.** `tests/unit/audit/test_receipts.py`, and `test_replicas_that_each_took_a_delivery_sign_receipts_that_differ_only_in_time`.

**Cost.** One more row for each provisional receipt. An audit that cannot read the gate shows the provisional time, and a `delivery` event keeps it. If the gate itself loses its receipts,
an auditor keeps the earlier originals, which a new auditor cannot get. Receipts that 0.4.0 stored count as the gate's.

**Review.** An independent tester (a model) agreed that both results follow from the designs, and are worse than the bug. It did not rerun the attempts.
