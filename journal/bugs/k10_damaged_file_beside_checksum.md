# A damaged file was released beside its checksum

**Found by.** An independent tester (a model).

**How it showed.** A CSV file that was cut between rows gave 100 for 200, and a flipped bit in an Arrow file went unnoticed.

**Cause.** Checksum files were ignored.

**Fix.** Those of `sha256sum` and its relatives, bare digests, and Hadoop's `.crc` files are verified before reading. A part that a list
such as `SHA256SUMS` has must exist. Without a checksum there is no fix: the cut file has exactly the bytes of a correct export of 100 rows.

A file that is named by itself is verified too, without the check for missing parts. In a store its checksum files are looked up by name, because its
prefix may have millions of keys. A checksum file without a line of `sha256sum` is searched for digests of the right length: one on a line with one
file name, or the only one. Any other is ignored like an absent one, because a refusal would hold intact days back.

**Test.** `test_file_that_differs_from_its_checksum_is_refused`, `test_file_that_is_named_by_itself_is_verified` and `test_missing_file_of_a_list_of_checksums_is_refused`.
`test_text_file_that_is_cut_between_rows_is_refused` is expected to fail.

**Cost.** A covered file is read once more. A named object takes 5 more HEAD requests, and its prefix 16, all concurrent (not measured). A CSV file of 100 MB took 0.70 to 0.72 s of CPU time with a `.crc` file, and 0.63 to 0.64 s with
SHA-256, against 0.48 to 0.54 s. A file that is repaired by hand is refused until its checksum is removed. In a store, each file was at first
[verified in serial requests](checksums_move_send_time.md): with 25 ms for each, a release of a 100 MB Parquet file with a `.crc` file took 6.4 s,
against 0.7 s (one run each).
