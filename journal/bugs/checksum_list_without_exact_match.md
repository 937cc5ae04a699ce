# A checksum list from another directory needed one exact name

**Found by.** An independent tester (a model).

**How it showed.** After `sha256sum staging/*`, `gzip` and a rename, both commands refused an intact day that 0.3.0 released. With absolute
names in the list and every listed file missing, both released a total of 0. A day with the output of `sha256sum *.jsonl` in
`checksums/SHA256SUMS` was refused too.

**Cause.** The list's directory was inferred only from a name that matched a file exactly.

**Fix.** A matching stem is enough. In a day without outcome files, the names' common directory stands for that of the list.
A list in a directory without outcome files can name those of its parent.

**Test.** `test_list_from_another_directory_needs_no_exact_name` and `test_file_that_differs_from_its_checksum_is_refused`.

**Cost.** A day without outcome files is refused if its list names outcome files in any directory.
