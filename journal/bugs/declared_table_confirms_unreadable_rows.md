# Rows that contradicted their declaration were confirmed

**Found by.** An independent tester (a model).

**How it showed.** Python lists of the wrong shape, or the right tensors in a misspelled column, were confirmed, and the day was charged for noise.

**Cause.** The writer measured only values with a `shape`, and only in the declared columns.

**Fix.** It measures nested lists too, by their first elements. It also refuses a column that has the tensors of a declared column which the rows
lack. Ragged lists are still skipped by the releaser, with an alert.

**Test.** `test_writer_refuses_a_part_in_which_no_cell_has_the_declared_shapes` and `test_writer_refuses_declared_tensors_in_another_column`; their
new cases fail without the fix. One case of `test_right_declaration_releases_the_day_whatever_its_rows` needs a stored cell of a wrong shape, and now
has a ragged list.

**Cost.** None: the check ends at the first readable row.

**Review.** An independent reviewer (a model) found the changed case as strict as before: a stored cell of a wrong shape still holds no day back, and
the former cell is now tested as a refusal.
