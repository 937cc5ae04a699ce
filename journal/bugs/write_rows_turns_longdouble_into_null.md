# `write_rows` wrote a NumPy longdouble as null

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** A row whose unit was `np.longdouble(7.5)` had a null unit, and was skipped.

**Cause.** `tolist` returns a longdouble unchanged. The encoder repeated that call until its recursion limit, and then wrote null.

**Fix.** A longdouble becomes the nearest float64, also in an array.

**Test.** `test_writer_spells_a_unit_the_same_in_rows_and_tables`.

**Cost.** Digits beyond those of a float64 are lost. From 2^53, such a unit is a `rounded_unit`.
