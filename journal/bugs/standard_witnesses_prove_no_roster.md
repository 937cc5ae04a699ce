# Standard witnesses counted in a roster's proof without a report

**Found by** an independent tester (a model), by reading.

**How it showed.** With two standard witnesses of four, replaced replicas passed the proof of a releaser with a stale `replica-serials.json`, with the report of the one witness that had missed the replacement. With four, they needed none. A unit test reproduced both.

**Cause.** A standard witness holds no roster, and `has_confirming_quorum` counts it all the same.

**Fix.** If a quorum can form without any witness that reported, the proof also needs the shard's signed answer to the leader's key, bound to the same challenge. `roster replace-replica` succeeds only once the shard refuses the old key.

**Test.** `test_standard_witnesses_confirm_no_replaced_replicas` in `tests/unit/gate/test_roster_proof.py` fails without the fix.

**Cost.** A site with that many standard witnesses needs one more round trip for each release, and sends no totals while its shard is down and the other witnesses' reports do not suffice. Its releasers must be upgraded after its gate. Other sites are unaffected.

**Adapted script.** `proven_with_unasked_standard_witnesses` releases with only standard witnesses while the shard is down, which now waits. A copy that restores the shard with the gate has the same trigger, and passes.

**Review.** An independent reviewer (a model) found the copy as strict as the original: its verdict is unchanged, both fail on 0.2.0 with a `proven` audit that lacks a release, and the copy passes today.
