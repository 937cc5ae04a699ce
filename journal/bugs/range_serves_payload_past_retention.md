# A shard served a payload for up to 1 s after the end of its retention

**Found by.** A reviewer (a model), from reading. It reproduced in the simulator.

**How it showed.** Directly after the date changed, `/v1/ranges` returned payloads whose retention had ended.

**Cause.** Only `/v1/site-logs` applied the present date itself. The other reads relied on a background task.

**Fix.** The operator's reads of ranges and chunks apply it too.

**Test.** `unit/shard/test_retention_catch_up.py`: `test_range_has_no_payload_directly_after_the_end_of_its_retention`. It failed without the fix.

**Cost.** A check for each request of a site that has erasures. It was not timed.
