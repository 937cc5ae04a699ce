# The vendor's credentials are revoked in the model log's roster chain

## The operator's certificate

**Problem.** `operator.toml`, `operator/` and `registry/` go to the machine that merges. Their one secret is `operator/tls/key.pem`.
Its holder could read every site's noised releases, and merge or revert the model that all sites pull. Nothing revoked it.

**Options.**
1. A minimum serial in each `node.toml`. It needs a restart of every node on the day of a leak, and nothing confirms it.
2. A counter that the operator raises at each service. The thief could raise it too, above any certificate of the vendor.
3. The [annotation](certificate-revocation.md) that sites use, in the model log's chain. It needs the model log's owner key, which is not among
   the operator's files. It is witnessed and mirrored, and readers of 0.4.0 accept it.

**Choice.** The third. Only the first shard mirrors the model log, so the command stores the chain on every shard, under one fixed key.
A key by origin would not do: a replica that missed the first link does not know the origin, so it could not ask a majority.
Each operator's request reads that key from a majority, which is one more round trip inside the shard.

A shard that loses all its disks has no source for the chain: its configuration does not name the model log. So the serial is also in
`tls/revocations.json`, outside the data directory. That file gives a later shard the revocation too.

**What failed.** At first, each process of the model log asked the witnesses before it served the operator. That broke the rule that a
restart without a loss needs no witness. Now a leader with a complete log asks nobody.

**What a thief leaves behind.** Two settings only increase: the last reserved slot, and the serials of proposals. One request could set each to its
maximum, and so end all enrolments or proposals for good. Each revocation now starts new settings. An earlier reservation still counts if it is within
256 slots of the registry's highest, so that a restored directory does not assign a slot twice.
