# `model recover` succeeded while one replica had the files

**Found by.** A reviewer (a model), from reading. It reproduced in the simulator.

**How it showed.** The leader had copied a model from the shard, and was cut off before a follower had it. The command succeeded.

**Cause.** `replicate_files` also returns when the leadership ends. Its other callers then commit an entry or confirm their leadership, and this one did neither.

**Fix.** It requires the leadership after each leaf, so the client repeats the call at the next leader.

**Test.** `simulation/test_unknown_files.py`: `test_model_recovery_does_not_succeed_on_a_deposed_leader`. It failed without the fix.

**Cost.** None.
