# A superseded branch blocked the refill of an emptied gate

**Found by** the `admin` simulator, seed 10008183.

**How it showed.** A successor had superseded the shard's roster branch, which had rotated most replica keys. The gate then lost its disks. Every `gate recover` exited with 1 and `mirror-history`, which advised the same command.

**Cause.** The recovery verified the head of the ended generation with the keys of its own chain, which omits that branch.

**Fix.** A recovery continues past such a head if a later generation has a supersession. The refill verifies the branch's entries, as it does for any fork.

**Test.** `test_emptied_gate_recovers_after_its_successor_has_superseded_the_shards_branch` in `simulation/test_unconfirmed_rosters.py`.

**Cost.** None.
