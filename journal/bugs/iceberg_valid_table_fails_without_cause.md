# Three kinds of valid Iceberg table were refused

**Found by.** An independent tester (a model).

**How it showed.** A `timestamp_ns` window column, or a required partition column that the files lack, gave only an exception's class. Metadata named
`*.metadata.json.gz` was refused.

**Cause.** pyiceberg has no nanosecond literal, fills in partition values only for optional columns, and detects gzip by one of its two suffixes.

**Fix.** A nanosecond column is filtered after the read. A partition column is projected as optional, and cast back. The second suffix is decompressed
explicitly.

**Test.** `test_iceberg_window_column_may_have_nanoseconds`, `test_iceberg_file_may_lack_a_required_partition_column` and
`test_iceberg_metadata_may_have_the_suffix_gz`; each fails without the fix.

**Cost.** An import by a nanosecond column reads every file of the table.
