# A moved site was reported missing

**Found by.** An independent tester (a model).

**How it showed.** After a pause of 13 s, `fleet status` read a moved site's former shard and called a delivered window `missing`.

**Cause.** A shard that did not list its sites within 5 s counted as having no moved site, and was then read all the same.

**Fix.** A shard gets its usual 20 s. If any is silent, a site is located only if its own shard has answered. Any other is `unknown`, or deferred in a merge,
without a second wait for that shard. An init, a publish and a revert read no mirror, and no longer ask the shards.

**Test.** `test_site_is_unknown_unless_its_shard_says_whether_it_has_moved` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** A stopped shard without sites that is still in `operator.toml` delays these commands by 20 s instead of 5 s.
