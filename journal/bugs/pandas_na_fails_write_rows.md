# `pandas.NA` failed a whole `write_rows` call

**Found by.** An independent tester (a model).

**Symptom.** One null of a nullable column raised InputError, and no row of the call was written.

**Cause.** The encoder did not know its type.

**Fix.** It is written as null, at any depth.

**Test.** `test_writer_spells_a_unit_the_same_in_rows_and_tables`, with a stand-in for the type. pandas 3.1 itself was run once.

**Cost.** Speed was not measured.
