# Evenly spaced units held a day back

**Found by.** An independent tester (a model).

**Symptom.** A part whose index had two integer identifiers lacked its unit column.

**Cause.** pandas stores such an index as a range in the metadata.

**Fix.** A named range is a column, in Parquet, in Arrow and in `write_table`. Slices and concatenations keep the metadata, so a range of
another length than the table is still a missing column.

**Test.** `test_range_index_of_pandas_is_a_column_only_of_the_table_that_it_describes`.

**Cost.** Speed was not measured.
