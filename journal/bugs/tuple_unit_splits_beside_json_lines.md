# A tuple unit counted twice in Parquet and JSON Lines

**Found by.** An independent tester (a model). 0.3.0 has it too.

**How it showed.** DuckDB exports the unit `(1, 'a')` to Parquet as a struct of `element1` and `element2`, and to JSON Lines as `[1, "a"]`. 50 units counted as 100, without a warning.

**Cause.** The [rule for unions](geometry_or_union_unit_splits_between_formats.md) exempted tuples.

**Fix.** Every struct whose first member is unnamed or `element1` is a `mixed_format_unit` beside a text file.

**Test.** The tuple cases of `test_geometry_or_union_is_one_unit_in_parquet_and_json_lines`. They replace a case that expected such a struct to count beside JSON Lines.

**Cost.** Beside JSON Lines, `release` refuses these rows and `releaser serve` skips them, even if the JSON has objects with the same names, which 0.3.0 counted correctly.
So [one text file decides whether they count](one_typed_row_holds_day_back.md).
