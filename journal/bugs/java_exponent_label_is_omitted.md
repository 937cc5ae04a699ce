# A filter on `"0.0001"` omitted the cell `1.0E-4`

**Found by.** An independent tester (a model).

**How it showed.** Java writes 0.0001 as `1.0E-4`. A count over such a CSV file and a Parquet file was 50 instead of 100, without a warning.

**Cause.** `LabelColumn.get_code` kept the trailing zero of the mantissa, and so compared `0.00010`.

**Fix.** An expanded exponent loses its trailing zeros, and then matches a label of its value, as a float does.

**Test.** `test_label_with_an_exponent_or_without_a_leading_zero_matches_its_digits`.

**Cost.** If both `"0.0001"` and `"0.00010"` are listed for a column, `1.0E-4` matches only the first, as the float does.
