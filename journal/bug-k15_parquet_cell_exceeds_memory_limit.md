# One huge cell exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 2,208 MiB from one vector, and 4,110 from one label. A site that enforces the limit lost its releaser.

**Cause.** pyarrow decodes a cell whole, and its Python API has no pool with a limit.

**Fix.** In Arrow, the row is skipped unread, in 90 MiB. In Parquet, the footer and page headers forecast the size, and a file that cannot
fit is refused by name, in 73 MiB. `serve` then holds back only that day. A child process with a limit was not built, since it could only
give the same refusal.

**Still open.** Such a Parquet cell holds its day back, which the vendor sees. Skipping its page would drop other units' rows. Skipping only
the cell needs a streaming decoder for every encoding and for Snappy. The forecast misses a cell in a later page of a remote chunk, and a
vector in a row group that lacks as many values elsewhere.

**Test.** `test_oversized_row_is_skipped_and_its_neighbours_are_read` and
`test_parquet_cell_that_exceeds_the_memory_limit_is_refused_by_name`. `test_parquet_cell_that_exceeds_the_memory_limit_skips_only_its_row`
is expected to fail.

**Cost.** A site that did not enforce the limit used to send such a day, and must now raise `memory_limit_mib`.
