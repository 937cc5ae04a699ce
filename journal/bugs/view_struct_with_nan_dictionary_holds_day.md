# An unread struct of a view and a dictionary with NaN held its day back

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, a correct Arrow file was reported as damaged.

**Cause.** `take` rejects views, so the search for repetitions concatenated slices. A dictionary with NaN differs from itself, and pyarrow cannot unify dictionaries that have a null.

**Fix.** If concatenation fails, each slice is converted separately.

**Test.** `test_search_for_repetitions_accepts_a_view_beside_a_dictionary_with_nan`, which fails without the fix.

**Cost.** Such a column is converted cell by cell.
