# Wrong tensors in the main table, or in a list's type, were sent as noise

**Found by** an independent tester (a model).

**How it showed.** Misnamed tensors in the main table, and a fixed-size list of another length in any table, spent the day's budget on nothing.

**Cause.** The main table had no declaration, and only the schema of a named table's struct was compared.

**Fix.** `tables` takes the key None, and the scheduler's rule covers every table. The schemas of Parquet files, Arrow files and parts are compared in one place.

Two cases stay open, as expected failures. Only the cells of a variable list have its length. A misspelled table of an undeclared query without `tensors` looks like an empty table beside an unread one, so a refusal would let one row decide.

**Test.** `test_tensors_in_the_main_table_need_a_declaration`, `test_struct_in_the_main_table_is_a_declaration`, `test_fixed_size_of_a_flat_list_is_compared_with_the_plan`.

**Cost.** Rows with tensors in the main table must be declared. Without a declaration, the schema of each file is read twice.

**Review.** An independent reviewer (a model) found `test_table_paths.py` as strict as before: no assertion changed, and it reads like the scheduler, which now rightly refuses the undeclared input.
