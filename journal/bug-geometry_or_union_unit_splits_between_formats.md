# A GEOMETRY or UNION unit counts twice

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** DuckDB 2.0.1 writes a point as binary WKB in Parquet, and as `POINT (1 2)` in text. It writes a union as the struct `{element1: 0, a: 1}` in Parquet,
and as `{"a": 1}` in JSON Lines. Each pair is two units.

**Cause.** Each export is a valid other unit, as with [other types](bug-timestamp_unit_splits_between_formats.md).

**Still open.** No fix was written. pyarrow reports those columns as plain bytes and a plain struct, and their Parquet columns have no logical type, so a rule on the type would also skip ordinary units.
A rule on the cell needs each exporter's notation of geometries.

**Test.** `test_geometry_or_union_is_one_unit_in_parquet_and_json_lines` is expected to fail.

**Cost.** None.
