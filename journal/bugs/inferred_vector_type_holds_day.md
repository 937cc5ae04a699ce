# One unit's vector held a day back through its file's type

**Found by.** An independent tester (a model).

**How it showed.** An agent wrote one Polars DataFrame for each contract. One vector of the wrong length held the day back for good, and so did longer vectors in rows that the query's `where` excludes. 0.5.0 sent both days.

**Cause.** Polars infers a fixed-size list from NumPy cells, and any one file's size was taken for a declaration.

**Fix.** An inferred size cannot be told from a wrong schema, so `ambiguous_rows` decides. With `"never"`, one file's wrong size holds the day back. With `"skip"`, no type is compared, and such rows are skipped, with an alert.
Without the setting, parts whose vectors have a fixed size and are not in `tables` are held back even if that size is correct, with a message that names the setting. An import's type is its source's, and is compared. A query with `where` is not compared.

**Test.** `test_size_that_an_exporter_inferred_from_one_unit_holds_no_day_back`, its counterpart for the only unit, `test_size_of_rows_that_a_filter_excludes_holds_no_day_back`, and `test_only_the_site_decides_whether_a_fixed_size_holds_back_a_day`.
That replaces a test which expected a wrong size in the only file to hold a day back under `"skip"`, which was this bug.

**Cost.** An agent that writes such tables needs `ambiguous_rows` or `tables`. With `"skip"`, a wrong schema is sent as noise, with an alert.
