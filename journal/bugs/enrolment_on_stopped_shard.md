# A new site was assigned to a stopped shard

**Found by.** An independent tester (a model).

**How it showed.** `vendor enrol` chose an unused shard that was down. The site's releases stayed pending, and a proposal skips a site that has never delivered.

**Cause.** The check of the registry tolerates an unused shard that does not reply, and the assignment then preferred it as the emptiest.

**Fix.** The assignment prefers the shards that replied. `--shard` can still name any.

**Test.** `test_enrolment_avoids_an_unused_shard_that_does_not_reply` in `tests/integration/test_registry_recovery.py`.

**Cost.** None.
