# An Arrow column changed the cells of other columns

**Found by** an independent tester (a model).

**How it showed.** In a mapping with one pyarrow column, 100 units of NumPy bytes became one.

**Cause.** The other columns went through `pyarrow.array`, which ends NumPy's texts at their first zero. It also dropped a matrix's mask, widened an `array.array` of float32, and cut timestamps beside a date to dates.

**Fix.** Those columns are converted as their rows would be. Dates beside timestamps, or timestamps with and without a zone, are refused.

**Test.** `test_arrow_column_changes_no_other_column` and `test_table_without_a_known_meaning_is_refused`.

**Cost.** Such a mapping's texts and objects pass through a list.
