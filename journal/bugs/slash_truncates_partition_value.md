# A partition value ends at an unescaped slash

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** fastparquet writes the units `a/b` and `a/c` as `unit=a/b/part.0.parquet` and `unit=a/c/part.0.parquet`. They count as the one unit `a`. A label is truncated in the same way.

**Cause.** fastparquet does not percent-encode the value.

**Attempt.** For a file whose footer names fastparquet and lists the key, the value was not percent-decoded, and extended to the next listed key or the file name.
That [split units and changed labels](fastparquet_value_includes_directory_name.md) on more ordinary days, and was undone.
It could not separate `a` from `a/` either, since fastparquet writes both to one directory.

**Still open.** `a/../b` also loses its partition and `a/_b` is a hidden name, so either holds the day back.
The paths of `a/b` and `a/c` are a correct export of the unit `a` with subdirectories, which joining the names would split.
Refusing them would let one unit's name hold the day back.

**Test.** `test_partition_values_with_an_unescaped_slash_are_distinct_units` and `test_partition_value_with_an_unescaped_slash_is_not_refused` are expected to fail.

**Cost.** None.
