# A wrong clock, or a repeat after a restore, dates a file

**Found by** an independent tester (a model), who read the code. Its test reproduced it.

**How it showed.** A file got a wrong `delivered_at` if the clock of the sending replica went wrong after its entry. If a gate and its shard are restored to before a delivery, a new auditor dates it at the repeat.

**Cause.** A journal had only the clock of its replica, and such a restore removes every record of the first delivery.

**Fix.** The shard states its time in each reply to chunks, and a replica journals a file's completion only if its own clock is within 600 s of that. The file's time is otherwise unknown.
The agreed time cannot replace the replica's clock, because a leader has none after a clock step, and a relay never has one.

**What remains.** A gate of 0.5.0 makes no such comparison. No fix is possible for the restore of both groups from snapshots: the journals, receipts and checkpoints then equal those of a late first delivery. An auditor that saw the first delivery keeps its time.

**Test.** `test_completion_is_journalled_only_at_a_time_that_the_shard_confirms` failed without the fix. `test_file_has_the_time_of_its_first_delivery_or_none` is the expected failure of what remains.

**Cost.** One reply header. A file also has no time if the shard's clock is the wrong one.
