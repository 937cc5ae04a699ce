# A null member of an undeclared Arrow struct skips its row

**Found by.** An independent tester (a model).

**How it showed.** Without `tables`, `write_table` took a struct in which one tensor was null in half of the rows. The day was sent without those rows, with a `wrong_length` alert.

**Cause.** The writer does not know the plan, and takes the names of the tensors that become zero only from `tables`.

**Attempt, undone.** The writer took them from the struct instead. But an inferred struct has a member for each name in any row, so one unit's further name then made every other row of its part unusable,
which `test_further_member_of_one_struct_skips_only_its_row` shows. The readers know the plan, but sum a stored cell as one range of bytes. Inserting zeros there was not tried.

**Open.** The agent must pass `tables`, and the manual now says so.

**Test.** `test_null_member_of_an_undeclared_struct_is_zero` is expected to fail.

**Closed in 0.7.0.** The readers insert the zeros, and refuse a struct whose type lacks a tensor. See [the producer's check](../producer-checks.md).
