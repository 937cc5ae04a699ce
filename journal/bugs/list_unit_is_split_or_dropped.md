# A list as a unit counted twice, or not at all

**Found by.** An independent tester (a model).

**How it showed.** A list of UTC timestamps was another unit after `to_pandas()`. In a named table, a list of over 64 integers was read as null.

**Cause.** Only a whole unit lost its UTC offset and its midnight. A named table stored every long list of numbers only as a vector.

**Fix.** A timestamp inside a unit has the same rule. A list of integers also stays in the column part, up to the length at which it would be an
oversized unit. A list of over 64 floats is still no unit in such a table, and its row is [reported as oversized](leads_on_tables_and_writers.md).

**Test.** `test_list_is_the_same_unit_in_arrow_and_pandas`; both cases fail without the fix.

**Cost.** An integer vector of 65 to 16,384 values is stored twice in a tensor part.
