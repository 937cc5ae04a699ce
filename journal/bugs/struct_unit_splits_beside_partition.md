# A struct unit counts twice in a column and in a partition

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** DuckDB 2.0.1 names the partition of a struct in its own notation, such as `{'id': 1}`. Beside a Parquet file with that struct in a column, the unit counts twice.

**Cause.** That notation is not JSON, and `mixed_format_unit` applies only beside text files.

**Attempt.** A label in that notation was normalized to the struct's canonical JSON. Of ten nested values that DuckDB exported both ways, seven then no longer counted twice.
It [let one unit slow the reading](struct_text_unit_slows_reading.md) and made plain text labels ambiguous, and was undone.

**Still open.** A list of strings, as `[a, b]`, and a union split in the same way. Treating a partition like a CSV file would skip every row of a day whose files have the unit both as a partition and as a column, which is read correctly now.
The listing does not say which files lack the column.

**Test.** `test_struct_is_one_unit_in_a_column_and_a_partition` is expected to fail.

**Cost.** None.
