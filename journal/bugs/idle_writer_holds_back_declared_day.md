# A writer without rows held a declared day back

**Found by** an independent tester (a model).

**How it showed.** Two writers each declared their own table. If one had no row, or passed no `tables`, neither the scheduler nor `release` sent the day. 0.5.0 sent it.

**Cause.** The fix for `declared_tables_are_lost_at_sealing` stores a declaration with a writer's first part, and required the stored ones to name every table. So one row decided.

**Fix.** Only the `tables` of the writer that completes the day must name every table, as in 0.5.0. The marker keeps the stored ones apart. They hold a day back if their tensors differ from the plan's, or if they name a table that no query reads while a query's table is neither declared nor present.

**Test.** `test_writer_without_rows_holds_no_day_back`, `test_writer_that_completes_the_day_must_name_every_table`.

**Cost.** The optional marker field `egressgate_writer_tables`, which 0.5.0 ignores.
