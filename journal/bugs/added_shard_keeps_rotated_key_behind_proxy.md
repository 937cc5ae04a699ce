# The model log reached an added shard only through the proxy

**Found by.** An independent tester (a model).

**How it showed.** After `vendor init --proxy` and `vendor add-shard`, a rotated auditor key of a site on the new shard still pulled models.

**Cause.** [The earlier fix](added_shard_is_behind_proxy.md) added the shard's hosts to the witnesses' `direct_hosts` only. The model log's replicas also ask a site's
shard for its roster chain, and the proxy does not route inside the vendor's network.

**Fix.** `vendor add-shard` changes the files of the model log's replicas too, and names them.

**Test.** `test_witnesses_and_model_log_reach_an_added_shard_without_the_proxy`.

**Cost.** With a proxy, the model log's replicas need a restart after `add-shard`. The hosts of shards that were added earlier must be added by hand.
