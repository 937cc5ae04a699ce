# Two empty parts of a named table were called copies

**Found by** an independent tester (a model).

**How it showed.** `outcomes seal` refused a day without gradients.

**Cause.** The header of part format 2 was read as an unfinished frame, and so as 100 rows or more.

**Fix.** The rows are counted in the part's columns.

**Test.** `test_empty_parts_of_a_named_table_are_no_copies`.

**Cost.** None.
