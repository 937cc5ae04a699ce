# A client certificate is revoked in the roster chain

**Problem.** A leaked releaser, auditor or owner certificate could be revoked only by a new authority, which means new files on
every machine and a restart of every node. A revocation must reach every replica, survive the loss of all their disks, and be
visible to audits. Shards, witnesses and auditors of version 0.1.0 reject unknown fields, entry types and commands.

**Options.**
1. A new roster field or command. It stops the site's deliveries until the vendor upgrades, on the day of a leak.
2. A revocation list on each replica's disk. It needs a copy to each machine, and nothing records it.
3. A Raft record outside the tree. The mirror does not hold it, so `gate recover` would bring a revoked certificate back. It is
   also neither witnessed nor in an audit.
4. An item of `auditor_keys` whose name carries the role and the serial. Key names are free text to every reader.

**Choice.** The fourth. It is signed by the owner, witnessed and mirrored, and a successor log inherits the chain, all through
existing code. The item's public key is the SHA-256 of its name, so a reader that takes it for an auditor's key grants nothing.
The minimum is the highest over all links, not that of the newest, because `rotate-key auditor` of version 0.1.0 replaces the
whole list. One link therefore needs one of the eight items.

Tried on a cluster of version 0.1.0 with only the gate upgraded: after three revocations, the old releaser, shard, witnesses,
merge, audit and `verify` all worked, and the old audit listed "Changed the auditor keys". The revocations survived an old
`rotate-key auditor`.

**Costs.** The vendor sees that a certificate was revoked, and each revocation takes one of the chain's 256 links. A replica of
version 0.1.0 would log the link and ignore it, so the command refuses if it finds one.

The command writes the new certificate first and submits in a second session. Otherwise an owner who revokes its own
certificate could not retry once the link had committed.
