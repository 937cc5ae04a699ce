# Truncating an Arrow file killed the releaser

**Found by.** An independent tester (a model).

**Symptom.** SIGBUS, in `release` and in `serve`.

**Cause.** The file was mapped, because pyarrow otherwise reads a whole record batch.

**Fix.** `readers/arrow_columns.py` reads the buffers of each slice of rows with ordinary reads, and decompresses them as streams. A signal
handler that maps zeros was not built: pyarrow would go on using metadata that it had already verified. A row above 32 MiB is skipped
unread, as in text files. On the 419 IPC files of `apache/arrow-testing`, row and unit counts equal those of 0.3.0, except for big-endian
files, and one fuzzed file whose damage is no longer met. About 55,000 damaged files gave no crash.

**Test.** `test_file_that_is_truncated_between_two_slices_is_reported_as_changed` and
`test_slices_of_any_type_equal_the_rows_that_were_written`.

**Cost.** Big-endian files were refused, until [a later fix](big_endian_arrow_is_refused.md).
In three alternating runs on a busy machine, 1,000,000 rows in one batch took 0.29-0.36 s against
0.26-0.44 s, and as LZ4 0.36-0.42 s against 0.59-0.84 s. Batches of 500 rows are slower: 2.06-2.20 s against 1.45-1.77 s.
