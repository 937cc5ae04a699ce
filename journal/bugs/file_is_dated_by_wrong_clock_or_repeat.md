# A wrong clock, or a repeat after a restore, dates a file

**Found by** an independent tester (a model), who read the code. Its test reproduced it.

**How it showed.** A file gets a wrong `delivered_at` if the clock of the sending replica goes wrong after its entry. If a gate and its shard are restored to before a delivery, a new auditor dates it at the repeat.

**Cause.** A journal has only the clock of its replica, and such a restore removes every record of the first delivery.

**Fix.** None. The agreed time cannot replace that clock, because a leader has none after a clock step, and a relay never has one. After the restore, the journals and receipts equal those of a late first delivery. An auditor that saw the first delivery keeps its time.

**Test.** `test_file_has_the_time_of_its_first_delivery_or_none` is an expected failure.

**Cost.** None.
