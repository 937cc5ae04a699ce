# A partition value ends at an unescaped slash

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** fastparquet writes the units `a/b` and `a/c` as `unit=a/b/part.0.parquet` and `unit=a/c/part.0.parquet`. They count as the one unit `a`. A label is truncated in the same way.

**Cause.** fastparquet does not percent-encode the value.

**Still open.** No fix was written. The same paths are a correct export of the unit `a` with subdirectories, which joining the names would split.
Refusing them would let one unit's name hold the day back.

**Test.** `test_partition_values_with_an_unescaped_slash_are_distinct_units` is expected to fail.

**Cost.** None.
