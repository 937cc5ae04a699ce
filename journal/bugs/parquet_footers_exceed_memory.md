# Parquet footers exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 1,757 MiB for 20,000 row groups of 100 columns.

**Cause.** Every file's parsed footer was kept for the whole read.

**Fix.** Each segment keeps the compressed bytes of its own row group, and pyarrow parses only those. Parsing one file at a time would not
bound a single large file. The peak is 143 MiB.

**Test.** `test_parquet_footer_is_parsed_one_row_group_at_a_time`.

**Cost.** All Parquet fixes together, in three alternating runs on a busy machine: 1,000,000 reference rows went from 0.30-0.31 s to
0.33-0.43 s, and 2,000 small files from 0.84-1.01 s to 1.18-1.34 s.
