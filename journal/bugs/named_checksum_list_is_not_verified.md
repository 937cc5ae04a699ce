# A list named `checksums.sha256` was only partly verified

**Found by.** An independent tester (a model).

**How it showed.** With prefixed names, a truncated file left: 60 of 100 units. With plain names, so did a day that lacked a listed file.

**Cause.** Only names such as `SHA256SUMS` were treated as lists.

**Fix.** `NAME.sha256` is a list unless `NAME` is that of an outcome file. Its missing files count only if it matches the directory, because
`inputs.sha256` may describe other files. An `a.csv.sha256` without its `a.csv`, beside other outcome files, is a missing part too.

**Test.** `test_list_that_was_written_in_another_directory_is_verified` and `test_missing_file_of_a_list_of_checksums_is_refused`.

**Cost.** Whoever removes a part must remove its digest too. Speed was not measured.
