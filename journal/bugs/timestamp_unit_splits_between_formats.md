# A timestamp or blob unit split between CSV and Parquet

**Found by.** An independent tester (a model).

**Symptom.** 100 units counted as 200.

**Cause.** A typed timestamp had Python's text. pyarrow, pandas, Polars and DuckDB each write other fractions, separators and offsets, and
pandas omits midnight. DuckDB also has its own escapes for blobs.

**Fix.** `native/time_text.c` gives all those spellings one text, in UTC. Escaped blobs are decoded. If their bytes are UTF-8, the escapes
may be a text of their own, so the pair is ambiguous. 500 random blobs, and 500 timestamps with a zone, each counted as 500 over eight
exports of Polars, DuckDB and pandas.

**Other types.** 14 unit columns were each written in up to 11 ways by pyarrow, pandas, Polars, DuckDB and fastparquet, and read beside their
Parquet file. An hour had five texts, among them `3600000000`, which is also an integer. So no rule on cells can unify durations, float32 or
nested units. `check_unit_type` refuses such a column beside a text file. Only the type and the listed names decide, so a text file counts
even without rows. Skipping those cells instead would lose the days of sites that have only typed files. Timestamps and bytes are too usual
to refuse, so these have rules on the cell, which are the same in every format:

| Cells | Result |
| --- | --- |
| 16 bytes that are no text, as Polars stores a UUID | That UUID |
| pandas' `b'\xffA'` | Those bytes |
| A time with nanoseconds | Its usual text |
| A timestamp without a zone, as in INT96, and the same time in UTC | [One unit](spark_timestamp_unit_counts_twice.md). fastparquet kept the zone, and never split |
| The decimal 0.0000001 and `1E-7` | Ambiguous, as `1.0E-7` was, because a float or a label has that text too |

**Still open.** An exporter that turns the unit into a valid other unit: epoch milliseconds from pandas' `to_json`, base64, grouped digits,
`0E-9`, or another Parquet type, as DuckDB and fastparquet give a duration. Each is a correct label at another site. Two untyped files, which
include the parts of `write_rows`, have no type to check. A UUID whose bytes are printable UTF-8 stays that text.

**Test.** `test_time_is_one_unit_in_the_spelling_of_each_exporter`, and the tests from there to `test_conversion_to_utc_agrees_with_datetime`.
`test_typed_unit_equals_an_exported_text_that_is_also_another_label` is expected to fail. An independent tester (a model) agreed that
each case of the expected failure that it replaced has a passing test, by a refusal for durations, nested units and `7,000`.
`test_duration_or_struct_is_one_unit_in_two_exports_of_one_format` is expected to fail for retyped durations, and for two untyped files.
A struct and its JSON text [now share a key](json_typed_unit_splits_beside_csv.md).
A register needs no check of its type: rows with another text are unregistered, which alerts
(`test_register_with_another_text_for_a_unit_reports_its_rows`).

**Cost.** Two text labels that spell one instant are now one unit. A mixed day is refused even if its texts agree, so
[float32 has a rule on the cell instead](integer_units_are_refused_by_type.md). Under `serve`, the refusal
[became a skipped row](one_typed_row_holds_day_back.md).
