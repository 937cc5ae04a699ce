# A float32 unit of `write_rows` differs from its text (open)

**Found by.** An independent tester (a model). 0.3.0 has it too.

**How it shows.** 100 fractional `numpy.float32` units in `write_rows`, beside their CSV export, count as 200. With `write_table`, they are a `rounded_unit`.

**Cause.** `write_rows` widens 0.1 to 0.10000000149011612, and its part has no types.

**Open.** No fix was built. The writer does not know the unit's column, so the shortest text would change values too, and would split the unit from Parquet files and from agents of 0.3.0.
The reader cannot tell the widened number from a float64 unit, so refusing it would skip valid rows. A fix needs a part format that records each cell's type.

**Test.** `test_float32_unit_of_write_rows_counts_at_most_once_beside_text` in `tests/unit/releaser/test_units.py` is expected to fail.
