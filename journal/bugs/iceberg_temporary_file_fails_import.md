# A commit's temporary file failed an import by directory

**Found by.** An independent tester (a model).

**How it showed.** With an empty `12345678-….metadata.json` in its metadata directory, a valid Hadoop table was reported as damaged.

**Cause.** About 2% of UUIDs start with eight decimal digits, which [the search for a catalog's
commits](iceberg_registered_table_imports_old_version.md) took for the highest version.

**Fix.** A catalog's version has at most seven digits.

**Test.** `test_iceberg_directory_may_have_the_temporary_file_of_a_commit`, which fails without the fix.

**Cost.** None.
