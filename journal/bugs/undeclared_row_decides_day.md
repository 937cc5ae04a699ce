# The only row of an undeclared table decides whether a day leaves

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** An agent declared only a table that no query reads, and another exporter wrote the query's table. The scheduler's checks held the day back without that table's only file, and passed it with the file.

**Cause.** Without the file, the declared name looks like a misspelling of the query's.

**Fix.** Sending both days would send a misspelled table as noise, so the scheduler holds both back until a declaration names the query's table. That is the marker's `tables`, or else that of each writer of an unread table.
Neither the query's files nor another writer's declaration counts, because each exists only with a row.
`release` still refuses such a day only if the query's table is absent.

**Test.** `test_only_row_of_an_undeclared_table_does_not_decide_whether_the_day_leaves` and `test_writer_of_an_unread_table_must_name_the_table_of_another_writer`. In `test_declarations_of_all_writers_apply`, the writer of the unread table now names both.

**Cost.** A site with two producers and an unread table adds a name to `tables`. Until then, each day on which that table is written is held back, so [a row can still decide](unread_table_row_holds_day.md).
