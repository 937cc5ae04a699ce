# An audit reported an abandoned tree as a fork while other witnesses held unread entries

**Found by** the `admin-erasure` simulator, seed 14002026, as `false-accusation`.

**How it showed.** Only one witness cosigned a release, and a restore lost it. The others cosigned another entry at its index, which an audit read, and then one more, which neither the gate nor the shard could serve.
When the first witness returned, the audit exited with 1 and stored fork evidence, so every later audit reported `fork` too.

**Cause.** An audit excuses an abandoned tree only if a quorum can form without the witnesses that differ from its copy. It also counted those whose trees were merely larger than the copy.

**Fix.** Such witnesses do not count against the excuse of a tree that the copy refutes, unless their rosters diverge. The audit still compares their checkpoints, so it is incomplete until it has read their entries.
They could always obtain the same excuse by reporting the copy's checkpoint.

**Test.** `test_abandoned_tree_is_no_fork_beside_unread_entries` in `simulation/test_absent_witness.py`. It failed without the fix.

**Cost.** None.
