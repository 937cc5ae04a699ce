# New ancestors of a day were not synced

**Found by.** An independent tester (a model), as a lead. The test below reproduced it.

**How it showed.** `OutcomeWriter` created several directory levels, and synced only the parent of the day. A power loss could drop returned
writes.

**Cause.** `mkdir(parents=True)` syncs nothing.

**Fix.** The writer uses `storage.files.create_directory`.

**Test.** `test_every_new_ancestor_directory_is_synced`.

**Cost.** One sync for each new level.
