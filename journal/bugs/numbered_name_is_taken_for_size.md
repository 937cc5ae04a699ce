# A number in a file's name was taken for a size

**Found by.** An independent tester (a model).

**How it showed.** With names such as `20270219 west.jsonl`, an intact day beside `checksums/SHA256SUMS` was refused, which 0.3.0 released. A part that was
missing beside its `NAME.sha256`, or that differed from `checksums/NAME.sha256`, passed: 50 and 60 of 100 units left.

**Cause.** [The detection of a size column](checksum_list_with_sizes_is_misread.md) looked for the whole name only among the files beside the list.

**Fix.** It also looks in the parent directory, and at the list's own name.

**Test.** `test_number_in_a_name_is_not_a_size` and `test_missing_file_with_a_number_in_its_name_is_refused`.

**Cost.** Not measured.
