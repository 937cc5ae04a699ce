# A copy under another partition was summed

**Found by.** An independent tester (a model).

**How it showed.** One file under `attempt=1/` and `attempt=2/` gave 500 for 250.

**Cause.** Any difference in partition values excused equal files.

**Fix.** Only a partition that the whole plan reads does, whatever `--query` selects. Below 100 units any partition still does: a correct
table can have one row under two values of an unread column, and `release` would refuse it.

**Test.** `test_large_equal_files_are_copies_only_under_an_unread_partition_that_names_a_run`.

**Cost.** A correct table with equal files of 100 units under an unread partition was refused, so the rule
[now depends on the partition's name](equal_partitions_hold_day.md).
