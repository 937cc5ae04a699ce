# The search for repetitions read Arrow files cell by cell

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, 200,000 rows in 100 Feather files took 50 s instead of 0.7 s.

**Cause.** To avoid `take`, which rejects views, each selected row was converted alone.

**Fix.** The selected cells of a column are joined first. The tester's day then took 2.9 s, and 3.3 s as Parquet, in one run each.

**Test.** `test_search_for_repetitions_converts_arrow_columns_not_cells`, which fails without the fix.

**Cost.** None.
