# A GEOMETRY or UNION unit counts twice

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** DuckDB 2.0.1 writes a point as binary WKB in Parquet, and as `POINT (1 2)` in text. It writes a union as the struct `{element1: 0, a: 1}` in Parquet,
and as `{"a": 1}` in JSON Lines. Each pair is two units.

**Cause.** Each export is a valid other unit, as with [other types](timestamp_unit_splits_between_formats.md).

**Fix.** Both are now a `mixed_format_unit` beside a text file, like a duration. pyarrow reads a geometry as plain bytes, so the Parquet reader takes the type from the footer's `geo` key or the
logical type. A union is a struct whose first member is unnamed or `element1`, like [a tuple](tuple_unit_splits_beside_json_lines.md). Exports of DuckDB 2.0.1 (the union, and `GEOPARQUET_VERSION` V1, V2 and NONE) now count once.

**Still open.** Such a unit still splits beside a partition's name (run with DuckDB's exports), and so does a geometry in an Arrow file or without a declaration. Undeclared bytes are a valid other unit.
The rule was not extended to partitions: one unit's directory would decide whether all typed rows count.

**Test.** `test_geometry_or_union_is_one_unit_in_parquet_and_json_lines` and `test_unit_that_resembles_a_geometry_or_union_counts`. The first now writes the `geo` key, as DuckDB does.
Its earlier input is `test_undeclared_geometry_is_one_unit_in_parquet_and_json_lines`, which is expected to fail.

**Cost.** Beside a text file, `release` refuses these rows and `releaser serve` skips them, so [one text file decides whether they count](one_typed_row_holds_day_back.md).
Finding the type takes about 5 microseconds for a Parquet file of one column.
