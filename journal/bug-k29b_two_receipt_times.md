# One delivery can have two receipt times (open)

**Found by.** An independent tester (a model).

**How it showed.** One shard replica stored a delivery while its peers hung. An hour later they took the retry without it. It then signed the earlier
time, and they the later one.

**Cause.** Each replica dates the record that it stores, and replicas agree only on sizes and roots.

**Fix.** None. Three designs were considered, and none was built. Converging on the earliest or the latest time would pass the reproduction, but still
gives two receipts, because a majority may have signed before it meets the other record. A time that the delivery determines, such as its
cosignatures', is unique but says nothing of its arrival. Putting the time into the agreed heads stalls when two replicas each took a hedged request
and the third is down: neither knows which time the third has confirmed. Settling that takes ballots, and so a second round trip and sync, in a format
that replicas of 0.3.0 reject. Both times are moments at which a replica stored the delivery. Audits show the one that the gate committed, unless they
had already stored an earlier one.

**Test.** `tests/unit/shard/test_endpoints.py`: `test_delivery_that_two_replicas_took_has_one_receipt_time`, which is expected to fail.

**Cost.** None.
