# A former shard never learnt of a move before a successor

**Found by.** An independent tester (a model).

**How it showed.** A shard that was down from a move until a successor started went on serving its copy to a retired auditor key.

**Cause.** The gate delivered a move only if the newest generation had its entry.

**Fix.** The gate delivers the successor's first checkpoint, whose genesis entry holds the whole roster chain. An auditor of 0.3.0 accepted that send.

**Test.** `test_former_shard_learns_of_the_move_from_a_successor` in `tests/integration/test_proposals.py`.

**Cost.** A successor retries a removed shard, at intervals that grow to one hour.
