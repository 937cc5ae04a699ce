# A reload of a table behind a function hid rows from an import

**Found by.** An independent tester (a model).

**How it showed.** A view's function, or a row-level security policy, read a table that was being truncated and reloaded. The day had 10 of 100 rows.

**Cause.** `LOCK TABLE` does not reach such a table, so the snapshot preceded its new file.

**Fix.** After the last row, the import compares each locked table's file with that in its snapshot of `pg_class`, and exits with 75 if one differs.
READ COMMITTED would not help, because a function takes its lock after the statement's snapshot, so every import now uses REPEATABLE READ. The tables
behind a foreign table are on another server, and are not checked.

**Test.** `integration/test_outcome_import.py`: `test_reload_of_a_table_that_a_function_reads_fails_the_import`.

**Cost.** One query. A concurrent `VACUUM FULL` of such a table also gives exit code 75.
