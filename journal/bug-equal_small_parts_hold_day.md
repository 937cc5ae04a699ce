# A correct day whose small parts all have an equal part is held back

**Found by.** An independent tester (a model).

**How it showed.** Two checks each wrote one file for each batch of 3 contracts, without a column for the check, and all 102 contracts passed
both. `releaser serve` held the day back. With one cell changed, or on 0.3.0, it left.

**Cause.** [The fix for repeated exports](bug-k09_day_exported_twice.md) refuses such a day from 3 units a part. Version 0.3.0 does from 10.

**Fix.** None. The files have exactly the bytes of a repeated export, so no rule on their content can release one and refuse the other. Undoing
that fix would only move the limit to 10 units, and would release doubled totals, which cannot be corrected. An exporter avoids the refusal
with a column or a partition that differs between the files.

**Test.** `test_correct_day_whose_parts_all_have_an_equal_part_is_read` is expected to fail.

**Cost.** For such an exporter, one unit can decide whether the day leaves.
