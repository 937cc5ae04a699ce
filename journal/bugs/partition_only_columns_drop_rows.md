# Parquet files lost their rows if directories supplied every column

**Found by.** An independent tester (a model).

**Symptom.** A count of 40 for 100 contracts.

**Cause.** Small files are concatenated, and pyarrow gives a concatenation of tables without columns no rows.

**Fix.** Such a table gets a column of nulls.

**Test.** `test_files_keep_their_rows_if_directories_supply_every_column`, for every format.

**Cost.** Speed was not measured.
