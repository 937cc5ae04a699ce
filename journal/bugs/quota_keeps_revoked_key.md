# A shard served the revoked key of a site that had used its quota

**Found by.** An independent tester (a model).

**How it showed.** A site over its quota rotated its auditor key, with or without a move to another shard. Each command exited with 0, and the refusing shard still served 12 leaves to the former key.

**Cause.** A mirror is a prefix of the log, so the roster waited behind the refused releases. After a move, nobody had a reason to raise that shard's quota.

**Fix.** Both bounds double while a delivery's chain is longer than the mirror's. A gate that its former shard refuses sends it the longer chain.
An exemption without a bound would let any site attach a roster that it never logs. Beyond the doubled bounds, a replica keeps the refused delivery's chain,
until the mirror grows, and applies it to reads of leaves and of the plan. On real processes, with 12 windows of 0.5 MiB and a quota of 2 MiB, the former key got 18 leaves
without this and none with it, with and without a move.

The chain was first kept only in memory, so a replica that restarted while the gate was down served the key again. It is now also a checksummed file, `refused-chain/1`,
which a background task writes. A record in `mirrors.log` would be unknown to peers of 0.3.0. A failed write is repeated at the gate's next attempt, and a damaged file is ignored.

**Left open, until [rosters got their own request](../roster-delivery.md).** A replica that has lost its disk, or that no attempt reached, serves the key until the gate's next attempt. Copying the chain between replicas needs a new peer message,
and was not tried. A revoked owner key can sign a diverging chain. The shard cannot verify that the refused chain was witnessed, and a restored gate may have lost it, so applying it to heads,
deliveries or diverging chains could lock that gate out. That was not tried either.

**Test.** `test_shard_stores_a_rotation_but_no_later_release` and `test_former_shard_stores_the_move` in `tests/unit/gate/test_quota_refusals.py`.
`test_shard_refuses_a_key_that_is_rotated_after_a_backlog_of_twice_the_quota`, whose case `outage` fails without the file, and whose case `empty disk` is expected to fail.
`tests/unit/shard/test_refused_chains.py` covers disk faults.
An independent tester (a model) agreed that it is as strict about the promise as the expected failure that it replaced: each replica must refuse the key, but need not store the roster.

**Cost.** A site that keeps signing rosters can store twice its quota, and leave a seventeenth of the space instead of a ninth. One chain in memory and one file of up to 2 MiB for each refused site with a new roster; the file is never deleted.
A restart no longer clears a chain that a restored site has abandoned: the mirror's growth does, or deleting the file. Speed: not measured.
