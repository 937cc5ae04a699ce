# A struct unit counts twice in a column and in a partition

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** DuckDB 2.0.1 names the partition of a struct in its own notation, such as `{'id': 1}`. Beside a Parquet file with that struct in a column, the unit counts twice.

**Cause.** That notation is not JSON, and `mixed_format_unit` applies only beside text files.

**Fix.** A label in that notation now normalizes to the struct's canonical JSON, as JSON text does. The pair is an `ambiguous_unit`, and one unit under `unit_matching = "normalized"`.
The rule reads only the unit's own label. Treating a partition like a CSV file would let one unit's directory decide whether all typed rows count.

**Still open.** Of ten nested values that DuckDB exported both ways, seven no longer count twice. The others are a list of strings, since `[a, b]` is also an ordinary label, the string member `1.0`,
which DuckDB writes like the number, and a member that is a [timestamp with a fraction](bug-write_rows_splits_nested_unit.md). A union's partition has only the member's value.

**Test.** `test_struct_is_one_unit_in_a_column_and_a_partition` and `test_malformed_struct_texts_are_distinct_units`.
`test_other_nested_value_is_one_unit_in_a_column_and_a_partition` is expected to fail.

**Cost.** Two text labels in that notation that differ only in spacing, quotes or member order are ambiguous, and are one unit under `"normalized"`. Each such label is parsed in Python; one of 300 kB with 100,000 strings took 0.29 s.
