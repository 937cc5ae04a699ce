# A size in a checksum list was read as part of the name

**Found by.** An independent tester (a model).

**How it showed.** With lines of a digest, a size and a name, an intact day was refused beside `SHA256SUMS`, unlike on 0.3.0. Beside `checksums.sha256`,
a truncated file was released with 60 of 100 units.

**Cause.** Such a line also has the form of `sha256sum`, with the name `1205 a.csv`.

**Fix.** If every name has a number before or after it, and no file has such a name, the number is removed.

**Test.** `test_size_in_a_list_is_not_part_of_the_name`.

**Cost.** Not measured.
