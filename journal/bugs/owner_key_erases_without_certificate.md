# An owner key alone deleted a site's payloads

**Found by** an independent tester (a model).

**How it showed.** An unlogged link and an unlogged `erase`, dated ten years ahead, made the shard delete present and future payloads. The audit was proven, without a warning.

**Cause.** The shard authorised a key that only the request's own link listed, and a notice needed no proof that its command was logged.

**Fix.** An erasure needs an inclusion proof to a checkpoint that a [confirmed roster](../witnessed-links.md) witnessed. A delivered override or successor, which could carry the same command, needs confirmation too. An audit warns `erasure-unlogged` of a statement that claims more than the log commands.

**Test.** `test_owner_key_alone_has_no_effect` in `tests/unit/aggregator/test_stolen_keys.py`, `test_witnesses_of_an_unlogged_override_prove_no_erasure` and `test_statement_that_claims_more_than_the_log_commands_is_reported`.

**Cost.** A new request. An erasure reaches a former shard only once every replica of the gate runs 0.6.0.

**Review.** An independent reviewer (a model) found `test_proof_needs_a_witnessed_command_of_the_site` stricter than the test that it replaces: it keeps the three refusals, and adds a missing cosignature and an altered entry.
