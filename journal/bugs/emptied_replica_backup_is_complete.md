# The backup of an emptied replica was complete

**Found by.** The README listed it, and an independent tester (a model) reproduced it.

**How it showed.** Under a new file name, a shard replica with an empty disk gave "intact and complete" with 0 entries.

**Cause.** The only guard was the comparison with an existing `FILE`.

**Fix.** That of [the lagging follower](backup_after_merge_lacks_the_version.md).

**Test.** `integration/test_backups.py`: `test_backup_is_complete_only_in_the_states_that_restore_the_group`.

**Cost.** None of its own.

**Review.** An independent reviewer (a model) found the changed `copy_node` fixture and the truncated log's test as strict as before, since that test still excludes every problem but the new, correct one.
