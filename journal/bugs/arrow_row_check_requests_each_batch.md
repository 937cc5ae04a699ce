# The search for repetitions made requests for each batch

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, an Arrow file of 300 batches in a store with 20 ms of latency took 27 s instead of 1 s.

**Cause.** That pass has no prefetching.

**Fix.** An Arrow file of up to a sixteenth of the memory limit is downloaded whole.

**Test.** `test_search_for_repetitions_makes_no_request_for_each_arrow_batch`.

**Cost.** Larger Arrow files still take requests for each batch, as the manual says. The tester measured 300,000 rows (10 MB) in 300 Parquet row groups,
with `release --dry-run` and the same store: 35 s and 1,597 requests, against 1.8 s with `equal_rows = "count"`. Before the fix, the Arrow file took 936 requests, about three for each batch, which a larger one still needs.

**Parquet.** Row groups are now read from ranges that double in size, up to the same sixteenth. `test_search_for_repetitions_makes_no_request_for_each_row_group` failed before.
