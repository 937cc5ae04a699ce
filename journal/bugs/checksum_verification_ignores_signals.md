# A signal waited for the verification of local checksums

**Found by.** An independent tester (a model).

**How it showed.** `release` exited 6 s after SIGINT while it verified a file of 3 GB, and after 0.1 s without the checksum file.

**Cause.** Only the loop over batches checked for cancellation.

**Fix.** Verification of the outcome files checks before each block.

**Test.** `test_cancelled_reading_verifies_no_further_block`.

**Cost.** Not measured.
