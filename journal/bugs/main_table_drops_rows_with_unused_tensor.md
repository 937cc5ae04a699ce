# In the main table, confirmed rows with an unused parameter were dropped

**Found by.** An independent tester (a model).

**How it showed.** With `tables={None: ...}`, `write_rows` confirmed 100 rows in which one declared tensor was None. `releaser serve` skipped them
all, and spent the day's budget on noise, with an alert. In a named table, the same rows gave the total 100.

**Cause.** The writer accepted a None tensor in any table, but only the tensor parts of a named table stored zeros for it.

**Fix.** A table with declared tensors is written as tensor parts, whichever table it is. So the zeros, and the alert for a tensor that no row has,
are the same code for both.

**Test.** `test_declared_tensor_without_a_gradient_is_zero` and `test_declared_tensor_that_no_row_has_raises_an_alert` now also run on the main table,
where they failed before the fix.

**Cost.** Such a part has format 2, which 0.5.0 reads in any table. It no longer replaces a `.jsonl` or `.parquet` part of the same name, which raises
`ConflictError`. Speed: not measured.
