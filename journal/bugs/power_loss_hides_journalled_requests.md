# A power loss removed send journal records without a trace

**Found by.** An independent tester (a model).

**How it showed.** After a power loss during a shard's outage, a proven audit without `journal-gap` counted 99 of the 148 requests that had left.

**Cause.** Only a delivery synced its record. The file lost its other last lines, and the next record took the first lost sequence number.

**Fix.** Every record is synced before its request is sent. The requests of one round share a sync, and every outbound call's timeout grows with a slow one, as a delivery's did.
Skipping a sequence number after each power loss would have been cheaper, but leaves the requests unknown, and a warning for the owner to sign.

**Test.** `unit/gate/test_send_journal.py`: `test_each_record_is_durable_before_its_request_is_sent`.

**Cost.** One more sync before each round of requests to the witnesses, and before each read of a shard. A repeat that an earlier record covers needs none.
