# The allow-list omitted the owner's machine

**Found by.** An independent tester (a model).

**How it showed.** Behind that firewall, no withdrawal or revocation finished.

**Cause.** The owner's commands reach the witnesses, the shards and the model log themselves, and the list had no such source.

**Fix.** The owner is a source for each of them.

**Test.** `test_allow_list_has_the_owner_and_a_former_shard`, which fails without the fix.

**Cost.** None.
