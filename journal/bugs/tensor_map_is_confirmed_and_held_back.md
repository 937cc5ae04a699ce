# A map of tensors was confirmed, and held its day back

**Found by** an independent tester (a model).

**How it showed.** `write_table` accepted a map from names to lists, and the releaser refused the day. So it did for a struct of tensors in the main table.

**Cause.** The writer knew no maps, and the reader no tensors in a column.

**Fix.** Both use one conversion, which knows structs and maps, so the parts of 0.5.0 are read too. A null member counts as absent, because one row with another name gives every row of a struct that member.

**Test.** `test_table_paths.py`, vector kinds `map` and `lists`.

**Cost.** None.
