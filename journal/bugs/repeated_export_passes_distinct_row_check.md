# A repeated Parquet export passed the search because of an unread type

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, an export with a Polars `Int128` column, or with an infinite date in a struct, was sent doubled, without an alert.

**Cause.** pyarrow rejected the stored Arrow schema or the Python value, and the pass skipped those rows.

**Fix.** The pass opens a file without its Arrow schema, as the reader does, and converts times to integers at any depth.

**Test.** `test_repetition_is_found_beside_any_type`.

**Cost.** None.
