# One site can fill the smaller disks of its shard (open)

**Found by.** An independent tester (a model).

**How it showed.** With disks of 4, 4 and 256 MiB, one site's releases stopped two replicas, and another site's release stayed `logged`. Three disks of 4 MiB pass.

**Cause.** Only the replica that takes a delivery checks its free space. The gate tries each one, and the others copy what the largest disk accepts.

**Fix.** None, and none was built. A replica that declined to copy would never catch up, so the replicas would have to exchange their free space, in a message that 0.3.0 rejects.
A `site_quota_mib` below half of the smallest disk prevents it.

**Test.** `test_one_site_cannot_fill_the_smaller_disks_of_a_shard` in `tests/unit/shard/test_quota.py` is expected to fail.

**Cost.** None.
