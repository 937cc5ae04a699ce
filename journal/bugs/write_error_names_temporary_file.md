# A write error named a temporary file, or no file

**Found by.** An independent tester (a model).

**How it showed.** A failed write reported `.egressgate-*.tmp`, or only the system's error text.

**Cause.** Files are written to a temporary path and renamed, and an error of `write` or `fsync` has no file name.

**Fix.** `open_output_file` sets the output path as the error's file name. Writes that bypass it are unchanged.

**Test.** `test_write_error_names_the_output_path` in `tests/unit/storage/test_files.py`.

**Cost.** Not measured; one more context manager for each file.
