# One empty gradient held back its day

**Found by** an independent tester (a model).

**How it showed.** One row with empty lists in a struct of tensors stopped every query.

**Cause.** A small cell stays in the column part, whose struct type the reader refused.

**Fix.** The reader converts such a column cell by cell, so only that row is skipped. For a query without `tensors`, such cells are `not_a_number` in every table.

**Test.** `test_table_paths.py`, and `test_commands_read_tensors_that_stay_in_the_columns_without_numpy`.

**Cost.** None.
