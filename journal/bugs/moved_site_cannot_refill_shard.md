# A site that moved after 32 rosters could never refill its shard

**Found by.** An independent tester (a model).

**How it showed.** After 32 key rotations and a move, the new shard lost its disks. It answered "is not enrolled" for good, so releases, withdrawals and audits failed.

**Cause.** A chain travels in pages of 32 links, and the first named only the former shard. A shard accepted such a page only with the first link that `vendor propose` had stored.

**Fix.** A replica keeps such pages in memory, without any authority, and stores them once a later page names its shard. Storing them at once would let a rotated owner key claim any shard.
No request changes, so gates of 0.5.0 are refilled too.

**Test.** `unit/gate/test_long_chains.py`: `test_emptied_shard_is_refilled_if_the_move_to_it_follows_the_first_page`. It failed without the fix.

**Cost.** At most one chain for each enrolled site, in a replica's memory.
