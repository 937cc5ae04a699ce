# Two shards with one URL made a removal report an erasure

**Found by.** A developer (a model), from an open lead, on real processes.

**How it showed.** An edited `operator.toml` gave shard-0 the URLs of shard-1. `vendor remove-site --erase` for a site of shard-0 then succeeded with `is_erased` as true, and no request had reached its shard.

**Cause.** The operator's requests name no shard, and one that has no entry of a site has nothing to erase. Only the layout refused a repeated address.

**Fix.** `operator.toml` is refused if two shards have a URL in common.

**Test.** `unit/aggregator/test_operator_config.py`. The run on real processes now ends with that error.

**Cost.** None. Two host names of one shard are not detected.
