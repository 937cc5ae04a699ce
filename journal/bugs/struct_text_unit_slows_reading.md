# One unit in DuckDB's struct notation slowed the reading

**Found by.** An independent tester (a model). 0.3.0 does not have it.

**How it showed.** 40 rows in a Parquet file of 3 kB took 10 to 11 s instead of 0.6 s. Each label started with `{'` and had 390 kB without a comma.

**Cause.** An attempt to [join a struct and its text](struct_unit_splits_beside_partition.md) made a Python call for each scalar of such a label, before any check of its syntax.

**Fix.** The attempt is undone, since it also made text labels such as `{'a': b}` and `{'a': 'b'}` ambiguous.

**Test.** `test_text_in_struct_notation_is_not_parsed`.

**Cost.** As in 0.3.0, a struct counts twice in a column and in a partition.
