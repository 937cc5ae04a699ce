# An unreadable file beside a named file refused it

**Found by.** An independent tester (a model).

**How it showed.** `release a.jsonl` exited with 2 if it could not read `.a.jsonl.crc` or `_SUCCESS`. Version 0.3.0 released it.

**Cause.** A denial was ignored for the lookup of those files, but not for their reading.

**Fix.** It is ignored for both, as for the other checksum files.

**Test.** `test_named_file_needs_no_permission_for_the_files_beside_it`.

**Cost.** One more read of a named file's `.crc`; not measured.
