# A dated export was taken for a file of a Hudi table

**Found by.** An independent tester (a model).

**How it showed.** Under credentials for one prefix, both commands refused `outcomes_2027-02-19_20270220010000.parquet`. Version 0.3.0 released it.

**Cause.** [The check of data file names](directory_inside_table_is_released.md) took the date for Hudi's write token.

**Fix.** The name must start with a UUID, as Hudi's file IDs do, and the token must not have the form of a date.

**Test.** `test_dated_export_is_read_if_the_table_check_is_forbidden`.
`test_data_file_of_a_table_is_refused_if_the_table_check_is_forbidden` is expected to fail for an ID that is no UUID.

**Cost.** After a denial, a Hudi file with another kind of ID is not recognised. No rule exists: a plain export, which must leave, can have the same
name and bytes, and then gets the same replies from the store.
