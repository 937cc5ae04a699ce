# Witnesses called an added shard through the proxy

**Found by.** An independent tester (a model), as a lead from the code.

**How it showed.** After `vendor init --proxy` and `vendor add-shard`, the witnesses' `direct_hosts` had only the first shards. A witness asks a log's shard when
it catches up. Only the files were checked; no proxy was run.

**Cause.** `add-shard` changed no existing node's configuration.

**Fix.** It adds the hosts to each witness that has `direct_hosts`, and names the files to copy. A merge calls shards without the proxy anyway.

**Test.** `test_witnesses_and_model_log_reach_an_added_shard_without_the_proxy` in `tests/unit/provision/test_addresses.py`.

**Cost.** A vendor with a proxy restarts its witnesses after it adds a shard on new hosts.
