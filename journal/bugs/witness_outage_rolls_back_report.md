# A witness outage moved a report's time back

**Found by.** An independent tester (a model).

**How it showed.** After ten idle days and then the loss of two witnesses, `witnessed_at` went back by ten days, and the overdue warnings vanished.

**Cause.** Renewed cosignatures were kept only in memory.

**Fix.** They are merged, witness by witness, into the stored checkpoint before any report can use them.

**Test.** `tests/unit/audit/test_shared_state.py`: `test_witness_outage_keeps_the_newest_time_of_any_audit`. It failed without the fix.

**Cost.** A cross-check that gets newer cosignatures takes the write lock and syncs, about twice. The stored format is the same.
