# Checksum files moved a day's send time

**Found by.** An independent tester (a model).

**How it showed.** With 50 ms for each request, a Parquet object of 200 MB with a checksum took 11 s to read, against 0.3 s in 0.3.0. A local
day of 20,000 parts that were compressed after `SHA256SUMS` was written took 56 s, against 2.9 s. Both exceeded a lead time of 8 s.

**Cause.** An object was verified in serial requests of 1 MiB. Each listed name without a file was compared with every path.

**Fix.** The objects share 32 further concurrent requests, in proportion to their sizes. Names are found by bisection. The two days now take
0.8 s and 3.0 s (one run each).

**Test.** `test_blocks_of_one_object_are_requested_concurrently` and `test_list_of_many_compressed_files_takes_no_quadratic_time`.

**Cost.** 32 more blocks of 1 MiB, and their connections, before any sum is allocated. A covered object is still downloaded whole.
