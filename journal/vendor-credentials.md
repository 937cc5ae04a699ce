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

## The authority

**Problem.** Sites pin the vendor's authority in `outbound-ca.pem`. A service proposal of 0.4.0 can carry a shard, witnesses and URLs, and rejects any other field.
So a site on 0.4.0 can accept no authority, and must keep working without one.

**Options.**
1. Sites add the new authority first, and servers change last. The slowest site then delays the response to a leak.
2. The old authority cross-certifies the new one. Its path length is 0, which forbids an intermediate, but a self-issued certificate does not count.

**Choice.** The second, with the same subject for both. Clients of 0.4.0, nginx 1.22 and HAProxy 2.6 accept that chain. The vendor's nodes can then distrust the old
authority at once, which is a step of its own. A site is exposed to the old key until its owner accepts.

The announcement is a set of annotations in the model log's chain. A replicated setting would have needed an endpoint, an archive and a recovery; the chain has all three,
and auditors already hold it. The acceptance is an annotation in the site's chain, which the vendor reads from the mirror. It is logged only after each
gate replica has reported its loaded authorities. Otherwise `end-overlap` would cut off a site whose owner had accepted, but not yet copied the files.

## The vendor key

**Problem.** Every reader of 0.4.0 requires one `vendor_key` in all enrolments of a chain, the model log's included. So the old key must stay valid for existing logs, and for no others.

**Options.**
1. Admit the old key below a slot. A thief would then forge enrolments for existing slots, without limit.
2. List the earlier enrolments. At 10,000 sites that is 350 kB, too much for a link, so it is in `revocations.json`.

**Choice.** The second. The list comes from the registry and not from the shards, which may hold a thief's sites. The command took 1.4 s with one site, and 3.3 s with 10,000.

A service proposal is for one site, so the key that this site trusts signs it. A plan proposal is for all, so every key signs it, and the shard
sends each site one signature. A site therefore never sees a signature that it would reject.

**Cost.** The old private key is still needed to move its sites. It has no authority at a site that has accepted, because the new key must sign the proposal around that enrolment.

**What failed.** A shard identifies its data by the vendor key of its first log. One whose first site enrolled after a rotation would have refused its own disk.
