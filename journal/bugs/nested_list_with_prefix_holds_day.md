# A checksum list in a subdirectory could not have a name prefix

**Found by.** An independent tester (a model).

**How it showed.** After `sha256sum DAY/*.jsonl > DAY/checksums/SHA256SUMS`, both commands refused an intact day that 0.3.0 released.

**Cause.** The parent directory was tried only with the names unchanged.

**Fix.** The names' prefix is also inferred against the parent directory.

**Test.** `test_file_that_differs_from_its_checksum_is_refused`.

**Cost.** Such a list about other files with the same base names now refuses the day, as it does in the day's own directory.
