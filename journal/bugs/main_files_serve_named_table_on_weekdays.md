# On weekdays, the main table's files served as a named table

**Found by** an independent tester (a model).

**How it showed.** 40 rows of `tasks.csv` were released as the count of `reviews`.

**Cause.** The check for the plan's only table saw only the queries that were due.

**Fix.** It uses the approved plan, as does `unknown_table`. Named files serve as a table only if `--query` selects it.

**Test.** `test_weekly_query_counts_as_another_table_on_a_weekday`.

**Cost.** None.
