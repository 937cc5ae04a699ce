# A partition that had only its list was omitted

**Found by.** An independent tester (a model).

**How it showed.** The list had absolute names from a staging directory, all in one subpartition. The day left with 50 of 100 units.

**Cause.** The partition's name was compared only with the last component of the names' common directory.

**Fix.** If the names match nothing in the parent directory, any component may be the partition's.

**Test.** `test_partition_that_has_only_its_list_is_refused`.

**Cost.** None known; not measured.
