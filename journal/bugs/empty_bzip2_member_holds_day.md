# An empty bzip2 member held a day back

**Found by.** An independent tester (a model).

**How it showed.** A valid file, to which a batch without rows had been appended, was called damaged.

**Cause.** pyarrow fails on an empty member between others.

**Fix.** A loop over the members uses Python's decompressor. `bz2.BZ2File` was rejected, because it takes a member with a damaged header for
trailing data, and drops its rows in silence.

**Test.** `test_bzip2_member_may_be_empty_but_not_damaged`.

**Cost.** None known; not measured.
