# A partition value ends at an unescaped slash

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** fastparquet writes the units `a/b` and `a/c` as `unit=a/b/part.0.parquet` and `unit=a/c/part.0.parquet`. They count as the one unit `a`. A label is truncated in the same way.

**Cause.** fastparquet does not percent-encode the value.

**Fix.** fastparquet names itself in `created_by` and lists its partition keys in the footer. For such a file, a value is not percent-decoded, and extends to the next listed key or the file name.
Other writers' subdirectories are read as before. Exports of fastparquet 2026.11.0 with `a/b`, `a/b=1`, `a%2Fb` and two keys now have the right unit counts.

**Still open.** fastparquet writes `a/` to the directory of `a`, `a//b` to that of `a/b`, and `a/./c` to that of `a/c`. No reader can tell those apart, because the file lacks the column.
As before, `a/../b` loses its partition and `a/_b` is a hidden name, so either holds the day back. The check for copies still uses the truncated values.

**Test.** `test_partition_values_with_an_unescaped_slash_are_distinct_units`, which now writes fastparquet's footer, and `test_subdirectories_of_another_writer_do_not_split_a_partition`.
`test_partition_values_that_differ_in_a_trailing_slash_are_distinct_units` is expected to fail.

**Cost.** If fastparquet's files are later moved to a subdirectory of their partition, its name becomes part of the value, which can split a unit. Small files with such a value are read one by one.
