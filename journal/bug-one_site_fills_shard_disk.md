# One site's valid log can fill a shard's disk (open)

**Found by** a model that fixed `delivery_stalls_shard`. An independent tester (a model) reproduced it.

**How it showed.** With disks of 4 MiB, one site's releases of 65,536 values ended all three replicas. Another site's release stayed `logged`, with exit code 75.

**Cause.** A site's share limits its rate, to 16 MiB a second, but not its total. A replica exits when a write fails.

**Fix.** None. A limit for each day does not work, because a site chooses its entries' times, and a refill brings years at once. A fixed total would in time stop an honest site for good, with its withdrawals.
Refusing only the largest sites when space is low needs stored sizes for each site, and the free space of every replica, because peers copy each record. Replicas of 0.3.0 report neither. That was not built.

**Test.** `test_valid_log_of_one_site_leaves_disk_space_for_another`, which is expected to fail.

**Cost.** None.
