# New vendor nodes distrusted the vendor's own authority

**Found by.** An independent tester (a model), as a lead that a script then confirmed.

**How it showed.** The operator had a certificate of the vendor's own authority. After `add-shard`, merges exited with 75, because the new shard refused it.

**Cause.** New shards, witness groups and the load balancer got only the built-in authority in `ca.pem`.

**Fix.** They get the administrator's authorities. `add-shard` and `add-witness-group` name the certificates to issue, as `replace-replica` does.

**Test.** `test_added_vendor_nodes_trust_the_authority_of_the_operator` in `tests/unit/provision/test_addresses.py`.

**Cost.** None.
