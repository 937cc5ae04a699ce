# An uncompressed Parquet page was counted twice

**Found by.** An independent tester (a model).

**Symptom.** fastparquet's default file of 13,000,000 rows and two columns was refused as needing 524 MiB of 512. 0.3.0 reads it in 323 MiB.

**Cause.** The forecast added the stored size of a page to its decoded size. Without compression, they are one buffer.

**Fix.** The stored size counts only for a compressed column. A prefetched file adds one copy of its largest uncompressed page. The file
is read in 325 MiB, or in 446 MiB if it is prefetched.

**Test.** `test_segment_states_the_memory_of_its_pages`, which had expected the double size. It now does so for compressed or prefetched pages.

**Cost.** Speed was not measured.
