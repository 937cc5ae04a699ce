# An unrelated directory stopped every day

**Found by.** An independent tester (a model).

**How it showed.** A dangling link in `app/metadata` held back the days in `app/data`.

**Cause.** The check for an Iceberg table listed `metadata` recursively, under the rules for outcome files.

**Fix.** It reads only the names in that directory.

**Test.** `test_unrelated_metadata_directory_is_not_examined`.

**Cost.** None known; not measured.
