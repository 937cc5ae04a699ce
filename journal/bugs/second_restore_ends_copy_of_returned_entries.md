# After a second restore, a leader copied no returning shard replica's entries

**Found by.** A reviewer (a model), from the code, before the release.

**How it showed.** A gate was recovered, restored again and recovered again. A [shard replica that returned](returning_shard_replica_halts_recovered_gate.md) then halted it, and that leader never ended the halt.

**Cause.** The leader's task returned at the second restore's halt, which only the owner may end. It started again only in the next term.

**Fix.** The task waits for the next recovery instead.

**Test.** `test_leader_copies_returned_entries_after_a_second_recovery` in `simulation/test_absent_shard_replica.py`, which failed without the fix.

**Cost.** None.
