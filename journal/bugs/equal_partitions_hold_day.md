# A correct partitioned table was refused as a repeated export

**Found by.** An independent tester (a model).

**How it showed.** pyarrow partitioned 120 contracts by `check`, which the plan does not read. Every contract passed both checks, so the
files were equal, and both commands refused the day. With one cell changed, it left. Spark's `partitionBy` had the same result for 300
contracts with 1% rejections. Version 0.3.0 released both.

**Cause.** [The fix for copies under `attempt=`](identical_export_in_partition_is_summed.md) took every unread partition for a retry.

**Fix.** The two directories differ only in the partition's name, so the name decides, and no cell can change that. An unread partition
marks copies only if it names a run of the exporter.

**Test.** `test_large_equal_files_are_copies_only_under_an_unread_partition_that_names_a_run`.
`test_second_export_under_a_partition_that_names_no_run_is_refused` is expected to fail.

**Cost.** A copy under a partition of any other name, such as `v=2`, is summed twice, as in 0.3.0. No rule exists: a correct table that is partitioned by `v`
can have the same names and bytes, and refusing it was this bug.

**Changed test.** An independent tester (a model) agreed that this test is as strict as the one that it replaces: it keeps the refusal at
100 units under `attempt=`, and the cases of 99 units and of a partition that the plan reads.
