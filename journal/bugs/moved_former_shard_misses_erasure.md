# `node move` cut a site off from its former shard

**Found by.** An independent tester (a model).

**How it showed.** Without a public URL, a site left shard-1, whose replicas were later moved without a refusal or a step. `policy erase --all` never reached
them.

**Cause.** Only the present enrolments were searched for direct addresses, but a gate reaches a former shard at the URLs of its old roster.

**Fix.** The command also reads the sites' chains from the shards. If a shard is silent, each site with direct addresses and an unknown chain counts. `policy
erase` and the rotation of a key now name the former shards.

**Test.** `simulation/test_logged_groups.py`: `test_move_of_a_former_shard_lists_the_sites_that_have_left_it`, which fails without the fix.

**Cost.** With several shards, moving a shard replica asks them, for up to 15 s if they are down. The old address must be forwarded until the shard is retired.
