# `fleet status` said `delivered` of a payload that the gate had omitted

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** A backlog took several requests, and the first had a release without its erased payload. The window was `delivered` until the erasure's entry arrived, and for good if the shard's clock was slow.

**Cause.** The shard inferred an omission by comparing the time of its receipt with that of the command.

**Fix.** The record of a delivery lists the releases that arrived without their inline payload, in a trailing field that 0.5.0 ignores. The comparison remains for older records, and for those that a replica of 0.5.0 has written.

**Test.** `unit/shard/test_retention_catch_up.py`: `test_omitted_payload_is_not_delivered_if_its_erasure_arrives_in_a_later_request`. It failed without the fix.

**Cost.** Up to 5 bytes for each omitted payload. After a refill without an expired payload, its window is `erased`, no longer `delivered`.
