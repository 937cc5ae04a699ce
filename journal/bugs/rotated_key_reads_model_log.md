# A rotated key reads the model log until the next merge (open while its shard is unreachable)

**Found by.** An independent tester (a model), by reading the manual.

**How it showed.** In the simulator, a former auditor key read the model log's entries after the shard had stored its rotation. It was not tried on real processes.

**Cause.** The model log learns a site's newest roster only from a merge.

**Fix.** Before it serves a site's signed request, a replica asks a majority of the site's shard for its chain, and follows moves. That needs nothing from the site,
so it also covers owners and shards of 0.3.0, and a restored model log. A registration by the owner would cover none of these.

**Left open, until [rosters got their own request](../roster-delivery.md).** Without an answer within 1 s, the replica uses the last answer that it has in memory, and the last merge. Refusing instead would stop every model download
of a shard's sites during its outage: without the shard, a rotated key's request has the bytes of a valid one. A flood of queries for the site can also make the shard refuse to answer.
In the simulator, with a query's price raised to 0.1 s, eight clients for each replica did, and the rotated key read the lineage.
Passing the shard's "busy" on to the reader was tried. It stopped the rotated key, and the current key too, so anyone who knows a site's origin could stop its audits and
model downloads with unsigned queries. It was not kept. A signed query with a share of its own needs a new endpoint, would not cover a general overload, and was not tried.

**Test.** `test_model_log_refuses_a_rotated_key_before_the_next_merge`, `test_model_log_finds_a_rotation_on_the_shard_that_a_site_moved_to`.
`test_model_log_refuses_a_rotated_key_while_the_shard_is_down` is expected to fail.

**Cost.** Two requests to a shard for each page of lineage, model download and registered withdrawal, and none for a poll of the head. Up to 1 s more if the shard hangs.
The model log needs a path to every shard, and keeps one chain in memory for each site. Speed: not measured.
