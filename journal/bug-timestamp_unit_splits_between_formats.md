# A timestamp or blob unit split between CSV and Parquet

**Found by.** An independent tester (a model).

**Symptom.** 100 units counted as 200.

**Cause.** A typed timestamp had Python's text. pyarrow, pandas, Polars and DuckDB each write other fractions, separators and offsets, and
pandas omits midnight. DuckDB also has its own escapes for blobs.

**Fix.** `native/time_text.c` gives all those spellings one text, in UTC. Escaped blobs are decoded. If their bytes are UTF-8, the escapes
may be a text of their own, so the pair is ambiguous. 500 random blobs, and 500 timestamps with a zone, each counted as 500 over eight
exports of Polars, DuckDB and pandas.

**Still open.** A duration or a fractional float32 as a unit still splits between text and typed files. pyarrow writes an hour as `3600`,
which is also an integer, and pandas writes the float32 0.7 as `0.7` or `0.6999999881`. pandas' `b'...'` for bytes is not decoded.
A timestamp inside a nested unit keeps its exporter's spelling. A unit also splits if one writer changes its type: Polars stores a UUID as
bytes, and Parquet's INT96 has no time zone.

**Test.** `test_time_is_one_unit_in_the_spelling_of_each_exporter` and `test_conversion_to_utc_agrees_with_datetime`.
`test_typed_unit_equals_the_text_of_its_exporter` is expected to fail.

**Cost.** Two text labels that spell one instant are now one unit. Speed was not measured.
