# A partition value of fastparquet included the names of subdirectories

**Found by.** An independent tester (a model). 0.3.0 does not have it.

**How it showed.** Two exports merged as `contract_id=7/worker-N/part.0.parquet` counted 20 units as 40, without a warning. After `day=DATE` was renamed to `DATE`, the label `ok` became `ok/DATE`,
and `releaser serve` released 0 for 100. A percent-encoded `n/a` gave 50 for 100.

**Cause.** An attempt to [keep fastparquet's slashes](slash_truncates_partition_value.md) took every directory below a partition as part of its value. The footer does not say which directories were renamed or added later.

**Fix.** The attempt is undone.

**Test.** `test_fastparquet_partition_value_is_one_decoded_directory_name`.

**Cost.** As in 0.3.0, a value ends at an unescaped slash.
