# A shard that operator.toml lacked stopped every merge

**Found by** an independent tester (a model).

**Symptom.** Under a public URL, one site on an added shard made the merge and `fleet status` exit with 2 on a machine with the earlier
`operator.toml`.

**Cause.** The session fell back to the enrolment's URLs. The balancer's certificate then raised `AuthorizationError`, which defers no site.
Nothing said to copy the file.

**Fix.** An operator cannot use a shard through the balancer, so `Session.get_shard_urls` raises `UnavailableError` for an unlisted shard
whose URL has a path. `locate_sites` treats that shard as unreachable, and its sites are deferred with the cause. `vendor add-shard` prints
the copy step.

**Test.** `test_unlisted_shard_under_a_public_url_defers_only_its_sites` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** One pass over the enrolments for each merge; not measured.
