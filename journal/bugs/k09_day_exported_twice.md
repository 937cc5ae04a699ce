# A day that was exported twice was summed twice

**Found by.** An independent tester (a model).

**How it showed.** The same 200 rows in another order, or 25 pairs of equal parts of 8 units, counted as 400.

**Cause.** Only equal bytes were detected, and only in parts of 10 or more units.

**Fix.** Two plain text files of 100 or more units are also copies if they have the same lines. Their size, their row count and a sum of
their unit hashes select the files to compare, so other files are read once. Parts of 3 or more units count if every file of the day has a
copy that is [named as another run](equal_small_parts_hold_day.md). Smaller ones [are often equal by chance](../neighbouring-exports.md). An export that is repeated with other part
boundaries, or reordered in a binary or compressed format, is still summed twice. Rows have no identity, so its table is that of a correct
day on which each task ran twice.

**Still open.** Copies below those sizes, too. `test_reordered_second_export_of_99_units_is_refused` is expected to fail.
No further form is detected, because each is also the form of a correct day, and each of the last two extensions held such a day back. An exporter
that lists its parts in `egressgate_parts` is safe from all of them.

**Test.** `test_large_export_with_the_same_lines_in_another_order_is_refused` and
`test_small_parts_are_refused_only_if_every_file_has_a_copy`. `test_second_export_with_other_part_boundaries_is_refused` is expected to
fail.

**Cost.** A checksum over 8 bytes for each row of plain text. 2 million CSV rows took 0.57 to 0.61 s of CPU time, against 0.51 to 0.56 s, on
a busy machine and together with other changes to the readers.

**Changed test.** An independent tester (a model) agreed that `test_repeated_export_counts_the_distinct_units_of_all_its_parts` is as
strict: 20 repeated parts of 9 units are now refused, and a new case keeps parts of 2 units accepted.

**Later.** The scheduler [requires a row ID or a declaration](undeclared_export_is_summed_twice.md).
