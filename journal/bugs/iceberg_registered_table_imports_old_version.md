# An import by directory read a table that had moved to a catalog

**Found by.** An independent tester (a model).

**How it showed.** After `register_table` and an append, `--iceberg DIRECTORY` sealed 100 of 1,000 rows.

**Cause.** Only Hadoop's file names were probed, and another catalog leaves the version hint as it is.

**Fix.** The import lists the metadata directory, and is refused if a catalog's newest file is newer than the hinted version.

**Test.** `test_iceberg_directory_with_a_newer_commit_of_a_catalog_is_refused`, which fails without the fix.

**Cost.** An import by directory needs the permission to list it.
