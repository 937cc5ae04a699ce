# One replica key shortened a site's retention

**Found by** an independent tester (a model).

**How it showed.** A replaced `set-retention` of 7 days, sent again with time 0 and a `start_time` ten years ahead, deleted payloads under a retention of 400 days.

**Cause.** The shard believed the sender's `time` and `start_time`.

**Fix.** Both now come from entries under a witnessed checkpoint. A replay of a proof erases only what the log does.

**Test.** `test_proof_needs_a_witnessed_command_of_the_site` and `test_repeated_retention_ends_at_the_start_of_its_successor` in `tests/unit/aggregator/test_erasure_proofs.py`.

**Cost.** See [the design](../witnessed-links.md).
