# An import took another source's file for its own

**Found by.** An independent tester (a model), as a lead that a test then reproduced.

**How it showed.** With another `PGDATABASE`, the same command exited with 0 for a day that held the first database's rows. In an object store, one of two concurrent imports with `--no-seal` replaced the other's confirmed file.

**Cause.** The recorded source omitted the parts of an address that the environment supplies. The file's source was checked before the lookup on which the replacement is conditional.

**Fix.** The source's digest covers libpq's variables and S3's endpoint variables, where the URL omits that part. An import checks the file again after that lookup.

**Test.** `test_database_of_the_environment_is_part_of_the_source` and `test_concurrent_import_into_a_store_replaces_no_other_source`.

**Cost.** A replacing import lists the day once more.
