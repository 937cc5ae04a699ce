# A relation of DuckDB 1 lost its first chunk

**Found by** an independent tester (a model).

**How it showed.** After one `fetchone()`, 7,952 of 10,000 rows were released.

**Cause.** DuckDB 1 exports the rest of the pending result.

**Fix.** A new projection is exported, under the relation's own column names.

**Test.** `test_relation_is_exported_from_its_first_row`, with a stand-in, because the locked DuckDB has no `fetchone`. The reproduction passes with DuckDB 1.4.1.

**Cost.** None.
