# A rotated owner key claimed a proposed shard

**Found by** an independent tester (a model).

**How it showed.** A fork with the proposal's public enrolment read the model, locked the auditor out, and blocked the site's move.

**Cause.** A shard stored the first chain that it got of a site, and the model log let that shard overrule its other sources.

**Fix.** A shard stores only [confirmed links](../witnessed-links.md). The first owner key could also sign another link 0, so `vendor propose` first stores the real one on that shard.
That shard now also accepts the pages of a chain of over 32 links that precede the move, which it had refused as another shard's.

**Test.** `test_owner_key_alone_has_no_effect` in `tests/unit/aggregator/test_stolen_keys.py`, `test_proposed_shard_refuses_another_first_link` and `test_proposed_shard_holds_the_first_link_before_the_site_accepts`.

**Cost.** `vendor propose` needs the proposed shard to run 0.6.0. A move that was proposed earlier is protected once the command is repeated.
