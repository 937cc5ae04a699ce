# Flat Arrow lists were not compared with their declaration

**Found by.** An independent tester (a model).

**How it showed.** `write_table` confirmed an Arrow table whose vectors all had the wrong length, or were in a misspelled column. `write_rows` refused
the same cells.

**Cause.** Only columns of nested types were checked.

**Fix.** In a table with declared tensors, flat lists of floats are checked too.

**Test.** `test_writer_refuses_declared_tensors_in_another_column`, whose Arrow case fails without the fix.

**Cost.** None: the check ends at the first readable cell.
