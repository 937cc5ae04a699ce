# `write_table` confirmed a binary column that then held its day back

**Found by.** An independent tester (a model).

**How it showed.** A declared column had JSON in cells of the type `binary`. The write succeeded, and the releaser refused the day.

**Cause.** The writer judged the cells as `write_rows` does, which stores such bytes as text. `write_table` keeps the type.

**Fix.** `write_table` refuses a declared column of a binary type, or a dictionary of one, unless it is all null.

**Test.** `test_writer_refuses_a_binary_column_of_json_tensors`, which failed without the fix.

**Cost.** None.
