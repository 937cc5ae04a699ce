# A cancelled roster link ended a site's deliveries

**Found by** an independent tester (a model).

**How it showed.** Anyone who had the statement and the signature of a cancelled change could post them to the shard. The next logged roster was then a `roster-fork` for good.

**Cause.** The shard stored any owner-signed link.

**Fix.** It stores only [confirmed links](../witnessed-links.md), as does the model log.

**Test.** `test_owner_key_alone_has_no_effect` in `tests/unit/aggregator/test_stolen_keys.py`, and `test_one_witness_confirms_no_link`. Tests that gave a shard unlogged links now give them to the witnesses first, and keep their assertions.

**Cost.** A revocation needs either its delivery, or witnesses that the vendor's services reach.

**Review.** An independent reviewer (a model) found both changed `admin` tests as strict as before: one stores the thief's branch as a shard of 0.5.0 did, and without its `wait 1` the other builds no fork and breaks no oracle at seeds 55 to 57.
