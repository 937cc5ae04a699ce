# One unit's rows slowed the search for a repeated export

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, 150,000 rows of a file's first unit, or wide vectors, delayed the day, and 64 vectors of 4,000,000 values exceeded the memory limit.

**Cause.** Each such row was converted cell by cell, a vector became a Python list, and a Parquet batch always had 64 rows.

**Fix.** Rows are converted by column, a vector's buffer is hashed, and a batch has about 2^20 values. The tester's three days then left after 9.2, 4.9 and 10.0 s, with a peak of 308 MiB, in one run each on a busy machine.

**Test.** `test_search_for_repetitions_converts_columns_not_cells`.

**Cost.** None.
