# Rows that differed only in a pandas index held their day back

**Found by.** A developer (a model).

**How it showed.** With `equal_rows = "never"`, a Parquet file whose task numbers were a named `RangeIndex` was refused as a repeated export.

**Cause.** pandas stores such an index in the metadata, and the search for repetitions compared only columns.

**Fix.** The search adds each named range as a column.

**Test.** `test_named_range_index_tells_rows_apart`, which fails without the fix.

**Cost.** None.
