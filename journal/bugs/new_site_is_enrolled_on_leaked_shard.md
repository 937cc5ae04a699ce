# A new site was enrolled on a leaked shard

**Found by** an independent tester (a model).

**How it showed.** After the vendor had moved every site from a shard with a leaked key, `vendor enrol` chose that shard.

**Cause.** It had the fewest sites.

**Fix.** By default an enrolment avoids a shard that has had a site, and keeps none once the pending moves are accepted. `--shard` still selects it.

**Test.** `test_new_site_avoids_the_shard_that_every_site_leaves` in `tests/integration/test_leak_responses.py` fails without the fix.

**Cost.** With several shards, an enrolment also reads the service proposals.
