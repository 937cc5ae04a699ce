# An owner key alone read releases and models

**Found by** an independent tester (a model).

**How it showed.** A link that was never logged listed a new key, which read the mirror and the model. The audit was proven. The model log's owner key read that log's mirror in the same way.

**Cause.** The shard and the model log authorised a signer against the request's own links.

**Fix.** A [confirmed roster](../witnessed-links.md) must list the signer too. While the witnesses are silent to the shard, a replica key still reads the mirror, because a recovery needs that.

**Test.** `test_owner_key_alone_has_no_effect` in `tests/unit/aggregator/test_stolen_keys.py`.

**Cost.** See [the design](../witnessed-links.md).

**Review.** An independent reviewer (a model) found the roster tests and the `rosters` schedule as strict as before: the witnesses now get the links first, and no assertion changed.
