# Misnamed gradients were sent as noise

**Found by** an independent tester (a model).

**How it showed.** A misspelled `table_name`, or peft's `.default` in each name, spent the day's budget on nothing.

**Cause.** Without the optional `tables`, only cells showed the mistake, and no cell may hold a day back.

**Fix.** An unattended pass requires a declaration for a query with `tensors`. An Arrow schema counts, so a part records the names and fixed shapes of its struct, and those are compared. A table without files needs none, unless the day has a table that no query reads: otherwise an exporter that omits an empty table would let one row decide.

**Test.** `test_holding_back.py`. `test_table_paths.py` and two tests of `test_wide_vectors.py` now declare their tables. The comparison of the two kernels skips the check, since no declaration fits all its queries.

**Cost.** An agent that writes rows or maps must pass `tables`. Without it, each Arrow part takes three further small reads.

**Review.** An independent reviewer (a model) found the changed checks as strict as before: no assertion changed, and the comparison of the kernels skips only a check that it never tested.
