# `write_table` hid that a unit was a float32

**Found by** an independent tester (a model).

**How it showed.** 100 contracts from 20,000,000 counted as 51, without a warning.

**Cause.** Rows are JSON, in which a float32 had the text of a float64.

**Fix.** From its type's limit, a float is written with the suffix `.0E+0`. It is the same value and label, and as a unit it is `rounded_unit`. That covers `write_rows`, members of a struct, and arrays of under 8 values.

**Test.** `test_table_paths.py`, unit kind `rounded-float32`, and `test_float_that_stands_for_several_integers_is_no_unit`.

**Cost.** No new format: 0.5.0 reads such a part as before. Writing 10,000 rows with a NumPy vector of 4 values took 0.053 s against 0.038 s, as the best of three runs.
