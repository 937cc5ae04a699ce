# A correct day whose small parts all have an equal part is held back

**Found by.** An independent tester (a model).

**How it showed.** Two checks each wrote one file for each batch of 3 contracts, without a column for the check, and all 102 contracts passed
both. `releaser serve` held the day back. With one cell changed, or on 0.3.0, it left.

**Cause.** [The fix for repeated exports](k09_day_exported_twice.md) refused such a day from 3 units a part. Version 0.3.0 does from 10.

**Fix.** The files have exactly the bytes of a repeated export, so no rule on their content can release one and refuse the other. Their names can.
Parts of 3 to 9 units now count only if equal files, and no others, have one path but for the label of a run: `run0` and `run1`, `retry/`, or the
UUID that Spark and pyarrow give all parts of one write. Any other day is treated as in 0.3.0: it leaves, with the alert `equal_files`.

**Still open.** A correct day that has both the bytes and the names of a repeated export is held back. That includes equal files of 100 units
under a real but unread `attempt=` or `job_id=`, which is the very directory of [a retried job](identical_export_in_partition_is_summed.md).
Holding it back is the lesser harm: the operator is told, and can rename the files, whereas a doubled release cannot be corrected.

**Test.** `test_correct_day_whose_parts_all_have_an_equal_part_is_read`. Its case with the names of runs is expected to fail.
`test_small_parts_are_refused_only_if_every_file_has_a_copy` had the names `a0` and `b0`, which are those of the correct day, and now has five
kinds of names of runs. The parts of under 10 units in `test_repeated_export_counts_the_distinct_units_of_all_its_parts` are renamed likewise.
An independent tester (a model) agreed that both changes are justified, but not that they are as strict: the thresholds are the same, and small
copies under unrelated names no longer need to be refused, which is the cost below.
`test_second_export_in_small_parts_with_unrelated_names_is_refused` is expected to fail.

**Cost.** A repeated export in parts of 3 to 9 units under unrelated names is summed twice, with an alert, as in 0.3.0.
