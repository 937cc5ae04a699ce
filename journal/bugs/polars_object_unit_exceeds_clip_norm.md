# A Polars column of objects was read as addresses

**Found by** an independent tester (a model).

**How it showed.** 500 rows of one contract counted as 500 units, with a `clip_norm` of 1.

**Cause.** Polars exports the type `Object` as 8 bytes that hold each object's address.

**Fix.** A frame with such a column is refused, and the message names it. After the caller's own `to_arrow()`, nothing shows the type.

**Test.** `test_table_paths.py`, source `polars-objects`.

**Cost.** A frame with an unused column of objects must drop it.
