# A partition value with U+FFFE holds its day back in MinIO

**Found by.** An independent tester (a model).

**How it showed.** One row was under `kind=b` and U+FFFE. Both commands reported that its file was removed after the listing. Version 0.3.0 refuses the day too.

**Cause.** XML cannot hold that character, so MinIO lists the key with U+FFFD, and no object has that key.

**Still open.** The exact key needs `encoding-type=url`, which the client does not send. No fix was attempted: guessing the key takes a number of
requests that is exponential in the cell's length, and skipping the file would hide a part that was really removed.

**Test.** `test_partition_value_that_xml_cannot_hold_is_read` is expected to fail.
