# A new auditor said `stored` of a payload that no party had

**Found by.** A reviewer (a model), from reading. The test reproduced it.

**How it showed.** The vendor had expired a small payload before the gate's refill. The shard was then emptied, and refilled from that gate. An auditor that never saw the expiry's statement said `stored`.

**Cause.** A receipt for the entry counted for its payload.

**Fix.** `vendor_copy` is unknown if the auditor could get the payload from nobody.

**Test.** `unit/audit/test_erasure.py`: `test_payload_that_a_refill_lacked_is_not_stored_for_a_new_auditor`. It failed without the fix.

**Cost.** None.

**Still open.** An auditor that read the payload earlier, and made no audit between the expiry and both refills, says `stored`. The strict expected failure is `test_payload_that_a_refill_lacked_is_not_stored_for_an_earlier_auditor`.
That auditor reads only the mirror's head, and a receipt does not list omitted payloads. A fix needs a new signed statement, or a download of the whole mirror in each audit. Neither was built.
