# An Ibis table failed on its length

**Found by** an independent tester (a model).

**How it showed.** `write_table` and `compute_totals` raised Ibis's `ExpressionError`. Release 0.5.0 accepted the table.

**Cause.** The fix for partly consumed streams called `len`, which Ibis defines only to raise.

**Fix.** A length that raises is unknown, and is not compared.

**Test.** `test_lazy_table_need_not_tell_its_length`.

**Cost.** None.
