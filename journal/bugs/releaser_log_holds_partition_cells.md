# The scheduler's log held cells

**Found by.** An independent tester (a model).

**How it showed.** The paths of ignored `.crc` files showed every unit of a partitioned day. Errors quoted such paths too.

**Cause.** A Hive partition's directory name is a cell.

**Fix.** Both show `key=***`. Equal results are logged once, because their number can be a count of units.

**Test.** `test_log_holds_no_partition_value`.

**Cost.** An operator needs `release --dry-run` for the whole path of a rejected file.
