# A missing file of a checksum list went unnoticed

**Found by.** An independent tester (a model).

**How it showed.** `SHA256SUMS` listed `outcomes.jsonl` and `outcomes.1.jsonl`, and the first was missing. Both commands released 50 of 100
units. So they did when a partition had only its list, with absolute names from another directory.

**Cause.** Any name that started with `outcomes.` counted as a conversion of the missing file. A list without any match was attributed to its
own directory only if the whole day had no outcome file.

**Fix.** A file whose own, different stem is listed is no conversion. A list in a directory without outcome files describes that directory if
the names' common directory has the same base name.

Nor is a listed file in another format, such as `a.tsv` for `a.csv`. One that differs only in compression is, as after `gzip --keep`. So is an
unlisted one: that directory is exactly the result of a conversion after the list was written.

**Test.** `test_listed_file_does_not_replace_a_missing_one` and `test_partition_that_has_only_its_list_is_refused`.
`test_unlisted_file_in_another_format_does_not_replace_a_missing_one` is expected to fail.

**Cost.** An exporter that writes its list between a conversion and the removal of the input must write it afterwards. Two sets for each list. Speed was not measured.
