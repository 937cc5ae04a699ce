# An unread JSON column of views held a day back

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, an Arrow file with such a column from Polars was called unreadable.

**Cause.** The search for repetitions recognised a view by its type's text, which an extension hides.

**Fix.** It joins slices for any type that `take` rejects.

**Test.** `test_unread_arrow_column_tells_rows_apart`, with `json-view`.

**Cost.** None.
