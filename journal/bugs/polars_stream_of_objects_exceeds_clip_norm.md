# A Polars stream of objects made one contract many units

**Found by** an independent tester (a model).

**How it showed.** With `lambda: frame.lazy().collect_batches()`, one contract moved a count by 500.

**Cause.** The check for objects asked `collect_schema`, which a stream lacks.

**Fix.** The exported schema decides. From Polars, fixed-size binary of 8 bytes is always an address.

**Test.** `test_table_without_a_known_meaning_is_refused`.

**Cost.** Narwhals may wrap Polars, so such a column is refused from it too.
