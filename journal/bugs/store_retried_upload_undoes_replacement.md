# A delayed upload undid a newer write

**Found by.** An independent tester (a model).

**How it showed.** A gateway answered a PUT with 504 and applied it 3 s later, over its replacement. The total was 100 for 300.

**Cause.** Uploads were unconditional.

**Fix.** Each upload has If-None-Match or If-Match. After a conflict, the writer reads the object, which may be from its own attempt. An
ETag of S3 follows the content, so the writes A, B, A would admit a delayed B again. A replacement therefore has a nonce in the padding of
its last frame, which readers of 0.3.0 accept. In `.jsonl` the nonce is whitespace after the last row, and in `.parquet` it precedes the footer.

**Test.** `test_delayed_copy_of_an_upload_does_not_undo_a_replacement` and
`test_delayed_upload_does_not_undo_a_replacement_in_a_standard_format`.

**Cost.** Replacing a part needs a store with If-Match on uploads. The check for equal files no longer matches a replaced part with a
separate write of the same rows.
