# Matrices from pandas were confirmed and not stored

**Found by** an independent tester (a model).

**How it showed.** A named table's query was sent as noise.

**Cause.** pandas gives a matrix as an array of objects, for which the conversion gave up.

**Fix.** Such an array is stacked. Booleans, decimals and null elements are converted too, as the main table reads them.

**Test.** `test_table_paths.py`, source `pandas-from-arrow`, and `test_tensors_may_have_any_numbers_and_another_row_other_names`.

**Cost.** None.

The script's set-up is now refused, because the main table's tensors need a declaration. A copy that adds `tables[None]` passes, with and without its trigger.
