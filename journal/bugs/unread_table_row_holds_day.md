# Until a site adds a declaration, one row can decide whether a day leaves

**Found by.** An independent tester (a model).

**How it showed.** Beside a query with `tensors`, a day was held back if a rare, undeclared table that no query reads had a row. Without `ambiguous_rows`, a day of correct Polars vectors was held back,
and one vector of another length made their type variable, so that the day left.

**Cause.** A declaration is required only on a day whose files show the need for it, and a writer without rows stores no file.

**Attempt, undone.** Holding back every undeclared, unread table beside a query with `tensors` made that query's rows irrelevant, but stopped correct days for one row of the other table.
Such a day is again held back only if the query's table has no file and no declaration.

**Open.** Sending those days would send a misspelled table as noise. Requiring `tables` in every marker, and `ambiguous_rows` at every site, would depend on no row, but would stop every scheduled site at its upgrade.
No row decides in these ways once `mark_complete` names the plan's tables and `ambiguous_rows` is `"skip"`.

**Test.** `test_undeclared_unread_table_holds_back_no_day_with_gradients`.

**Narrowed in 0.7.0** by [the producer's check](../producer-checks.md). Both heuristics are gone, so no row decides at a site that has declared. At any other, an unchecked file still holds its day back, and a day without one leaves: `test_only_row_of_an_unchecked_writer_does_not_decide_at_a_site_without_declarations` is expected to fail.
