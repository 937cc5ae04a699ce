# Deleted rows of a table left through a link

**Found by.** An independent tester (a model).

**How it showed.** A day that was a link to a Delta Lake partition gave 500 for 100. Links inside a day, links into Iceberg and Hudi tables,
and `file:///` URLs passed the check too.

**Cause.** The check examined the ancestors of the named path, not those of the files.

**Fix.** The listing records where each linked file is, and the ancestors of those targets are checked too.

**Test.** `test_link_into_a_table_is_refused`.

**Cost.** None known; not measured.
