# A shard served the revoked key of a site that had used its quota

**Found by.** An independent tester (a model).

**How it showed.** A site over its quota rotated its auditor key, with or without a move to another shard. Each command exited with 0, and the refusing shard still served 12 leaves to the former key.

**Cause.** A mirror is a prefix of the log, so the roster waited behind the refused releases. After a move, nobody had a reason to raise that shard's quota.

**Fix.** Both bounds double while a delivery's chain is longer than the mirror's. A gate that its former shard refuses sends it the longer chain.
An exemption without a bound would let any site attach a roster that it never logs. So a backlog beyond the doubled bounds still keeps the roster from the shard.

**Test.** `test_shard_stores_a_rotation_but_no_later_release` and `test_former_shard_stores_the_move` in `tests/unit/gate/test_quota_refusals.py`.
`test_shard_stores_a_rotation_after_a_backlog_of_twice_the_quota` is expected to fail.

**Cost.** A site that keeps signing rosters can store twice its quota, and leave a seventeenth of the space instead of a ninth. Speed: not measured.
