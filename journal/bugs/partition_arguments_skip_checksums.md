# Named partitions skipped their day's checksums

**Found by.** An independent tester (a model).

**How it showed.** `release DAY/verdict=accepted` sent a truncated CSV file that `DAY/SHA256SUMS` covered.

**Cause.** That of [partition_arguments_skip_marker](partition_arguments_skip_marker.md).

**Fix.** The checksum lists above a named partition are verified.

**Test.** `test_named_partitions_are_checked_like_their_day`.

**Cost.** Each covered file is read once more.
