# One null made a filter on `true` omit every row

**Found by.** A developer (a model), from a lead.

**How it showed.** `pandas.read_json` read 100 rows with `true` and one with `null`. In its CSV, JSON Lines and Parquet exports, a count with `where` on `true` was 0 instead of 100, as in 0.3.0.
So one unit decided whether all others counted.

**Cause.** pandas gives such a column the type float64. The cell `1.0` matched the label `1`, but not `true`.

**Fix.** `true` also matches the integer 1 in any spelling, and `false` matches 0. If [the same list](boolean_total_depends_on_other_queries.md) has that integer, the cell keeps that label.

**Test.** `test_booleans_that_one_null_made_floats_still_match`.

**Cost.** Cells of 1 and 0 that were unlisted beside those labels now count. Nothing is added for each row.
