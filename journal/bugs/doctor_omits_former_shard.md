# The allow-list omitted a former shard

**Found by.** An independent tester (a model).

**How it showed.** After a move, a firewall that was built from the list of `site doctor` blocked every erasure at the former shard.

**Cause.** The list had only the present roster's shard.

**Fix.** It has every shard of the chain, for the replicas, the auditor and the owner. One that is unreachable gives a warning, since the vendor may
have retired it.

**Test.** `test_allow_list_has_the_owner_and_a_former_shard`, which fails without the fix.

**Cost.** None.
