# Entries that returned to a shard after a recovery had no copy at the gate

**Found by.** An independent tester (a model), in [the load check](../load-check-0.4.0.md), and then in 4 of 4 trials without load. 0.3.0 has it too.

**How it showed.** Only one shard replica had stored a delivery, and was down while a gate that had lost every disk started a successor log. The replica returned, and a merge used those releases.
When the shard later lost every disk, `model show --releases` and `stats export` failed for that version for good. The gate refilled none of the predecessor log until it restarted.

**Cause.** `gate/delivery.py` abandoned an ended generation whose mirror was not a prefix of the gate's copy, and no record could add entries to an ended generation.

**Fix.** No generation is abandoned: each recheck reads its head, and refills it once that is a prefix. After any other head, a separate leader task reads the mirror from the gate's last receipt.
It replays the generation, and verifies each page's leaves, receipts, witnessed checkpoint and roster chain. One `extend-ended/1` record commits the page, so a crash loses no receipt.
The record needs the feature `late-entries`, and so every replica upgraded. No new kind of request crosses the boundary, and only entries with a receipt are sent again.

**Rejected.** A merge could ignore entries beyond those that the gate held at the recovery. No signed format states that size, existing versions have used such entries, and a merge must cover everything delivered.

**What remained.** The shard had the only copy until the leader's next recheck, by default within an hour; the load check emptied it after 18 s.
[That delay is now 3 s](../undecidable-late-entries.md).

**Test.** `tests/unit/gate/test_late_entries.py`, and `test_gate_refills_predecessor_entries_that_a_shard_replica_returned_late`. On the real programs, the version verifies after the shard is emptied:
also with killed leaders and deleted derived state, and with a shard and clients of 0.3.0 and a gate replica that is upgraded after the merge. 1,000 seeds each of the `restore` and `system` simulators passed.

**Cost.** One replay of the ended generation for each copy. A gate whose ended generation has diverged downloads one page at each recheck. Not measured.
