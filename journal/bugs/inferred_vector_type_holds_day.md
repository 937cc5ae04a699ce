# One unit's vector held a day back through its file's type

**Found by.** An independent tester (a model).

**How it showed.** An agent wrote one Polars DataFrame for each contract. One vector of the wrong length held the day back for good, and so did longer vectors in rows that the query's `where` excludes. 0.5.0 sent both days.

**Cause.** Polars infers a fixed-size list from NumPy cells, and any one file's size was taken for a declaration.

**Fix.** A flat list's size holds a day back only if it contradicts the query in every file of the table, or if the site has set `ambiguous_rows = "never"`. A query with `where` is not compared. Other such rows are skipped, with an alert.

**Test.** `test_size_that_an_exporter_inferred_from_one_unit_holds_no_day_back` and `test_size_of_rows_that_a_filter_excludes_holds_no_day_back`.

**Cost.** A day whose only files all have a wrong inferred size is still held back, because it cannot be told from a wrong schema. It has no usable row.
