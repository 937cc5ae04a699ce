# An invalid key refused the Hive file beside it

**Found by.** An independent tester (a model).

**How it showed.** With the key `day//export.log` in a bucket, `release` refused the named file `day/000000_0.jsonl`. Version 0.3.0 released it.

**Cause.** The check for a transactional table lists the file's directory, and the client fails a listing that has an empty path segment.

**Fix.** As for Iceberg's metadata, it then lists the keys from `0` on. An invalid key among those still refuses the file, with an error that names the key.

**Test.** `test_invalid_key_beside_a_named_hive_file_does_not_decide_the_table_check`.

**Cost.** One recursive listing of such a directory; not measured.
