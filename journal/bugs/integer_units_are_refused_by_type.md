# Integer units were refused because of their type

**Found by.** An independent tester (a model).

**Symptom.** Parquet and CSV of 100 integer units were held back if the type was float32, or DuckDB's `NUMERIC`, whose scale is 3. 0.3.0 counts 100.
pyarrow infers a scale from the cells, so one unit could also cause the refusal.

**Cause.** [The check of unit types](timestamp_unit_splits_between_formats.md) covered days whose texts agree.

**Fix.** float16 and float32 are not refused. Beside a text file, only their fractional cells are skipped, as `rounded_unit`. A decimal of
scale 3 is refused only beside a CSV header with semicolons, the only dialect that may have an undeclared decimal comma.

**Test.** `test_integer_unit_of_a_fractional_type_counts_beside_csv` and `test_fractional_float32_unit_is_skipped_only_beside_a_text_file`,
which replaces the float32 case of the refusal's test.

**Review.** Another developer (a model) found the replacement less strict: it omitted the refusal by `release`, Arrow files, table parts and the empty text
file. Those cases are restored, and pass. Days of float16, float32, decimal and padded binary units from pyarrow, pandas, Polars and DuckDB gave
`release` no wrong total. Under `serve`, the split below occurs with Polars' `decimal_comma=True`, which writes `"7,000"` between commas or tabs.

**Cost.** `serve` sends a mixed day without its fractional float32 rows, with an alert, even if the text file is empty. A quoted `7,000` in a
comma-separated file splits from a decimal, as it does from an integer. With scale 3, each CSV header is read once more. Speed was not measured.
