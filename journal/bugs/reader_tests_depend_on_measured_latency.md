# The readers' tests depended on a measured latency

**Found by** CI, in which `test_scattered_units_need_no_open_sums` failed once under AddressSanitizer.

**Cause.** `LocalStore.has_latency` times five reads, and prefetches the files if each takes over 250 microseconds. A busy machine can meet that with a local file.
The totals are the same, but a prefetched file's cells are not read by position, which the test asserts. With 300 microseconds added to each probe, 21 of the file's 49 tests failed.

**Fix.** The releaser's unit tests measure no latency, unless they ask for it. No assertion changed.

**Test.** With the same delay, all 49 pass. `test_files_of_a_slow_file_system_are_read_concurrently` still covers the measurement.

**Cost.** None.
