# A manual release did not record a named symbolic link

**Found by.** An independent tester (a model).

**How it showed.** `release DAY/*.jsonl` named a link to a file in another directory. A late file raised no alert. With a regular file beside the link, an unchanged day was reported as changed.

**Cause.** The entry of a named file or directory had only its real path, which is outside the day. The listing of the day has the path of the link.

**Fix.** An entry keeps its named path too, and is recorded under each of the two paths that is in the day.

**Test.** `test_manual_release_records_a_named_symbolic_link`.

**Cost.** One more path in memory for each file that is named by a link. It was not measured.
