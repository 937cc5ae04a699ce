# A correct list of checksums held an intact day back

**Found by.** An independent tester (a model).

**How it showed.** After `sha256sum DAY/*.jsonl > DAY/SHA256SUMS`, both commands refused the day for the missing file `DAY/DAY/a.jsonl`.
Version 0.3.0 released it. A list with the absolute paths of another directory was not verified at all.

**Cause.** Names were resolved only against the list's directory, but they are relative to the directory in which the tool ran.

**Fix.** If no name resolves, the shortest common leading directory that gives a match is removed from all names. Backslashes separate
directories too.

**Test.** `test_list_that_was_written_in_another_directory_is_verified`.

**Cost.** None known; not measured.
