# Entries that return to a shard after a recovery have no copy at the gate (open)

**Found by.** An independent tester (a model), in [the load check](load-check-0.4.0.md), and then in 4 of 4 trials without load. 0.3.0 has it too.

**How it shows.** Only one shard replica has stored a delivery, and is down while a gate that has lost every disk starts a successor log. The replica returns, and a merge uses those releases.
If the shard later loses every disk, they are lost, so `model show --releases` and `stats export` fail for that version for good. The gate refills none of the predecessor log until it restarts.

**Cause.** From reading the code: `_complete_mirrors` in `gate/delivery.py` abandons an ended generation whose mirror is longer than the gate's copy. Nothing copies those entries back.

**Fix.** None was tried: it was found after the last change of the code. The gate would have to extend an ended generation from its mirror.

**Test.** `test_gate_refills_predecessor_entries_that_a_shard_replica_returned_late` is expected to fail.
