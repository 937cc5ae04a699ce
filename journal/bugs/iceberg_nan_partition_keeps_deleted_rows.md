# An import kept the deleted rows of a NaN partition

**Found by.** An independent tester (a model).

**How it showed.** 40 deleted rows of 100 were sealed.

**Cause.** pyiceberg finds a partition's delete files by equality, and NaN differs from itself.

**Fix.** Such a day is refused, with the advice to compact the table, as for equality deletes.

**Test.** `test_iceberg_deletes_in_a_nan_partition_are_refused`, which fails without the fix.

**Cost.** None.
