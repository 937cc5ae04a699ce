# In the main table, confirmed rows with an unused parameter are dropped

**Found by.** An independent tester (a model).

**How it showed.** With `tables={None: ...}`, `write_rows` confirmed 100 rows in which one declared tensor was None. `releaser serve` skipped them all, and spent the day's budget on noise, with an alert.
In a named table, the same rows gave the total 100. The manual says that the main table skips such a row, but also that a write without any usable row raises `InputError`.

**Cause.** `refuse_unreadable_columns` accepts a None tensor in any table, but `_publish_rows` in `releaser/writer.py` stores zeros for it only in a named table. The declaration then lets the scheduler send the day.

**Still open.** No fix was tried. The proposed one: store zeros in the main table too, or count such a row as unusable there.

**Test.** `tests/open_bugs/scripts/main_table_drops_rows_with_unused_tensor.py` is expected to fail.
