# A seal dropped the base version of a concurrent completion

**Found by.** An independent tester (a model).

**How it showed.** `mark_complete(base_version=3)` returned while `outcomes seal` read the files, and the final marker had no base version.

**Cause.** The command read the previous marker once, and replaced whichever was there at the end.

**Fix.** Its last check also compares the marker's base version and tables. If another call changed them, it fails, and a repeat keeps them.

**Test.** `test_seal_keeps_the_base_version_of_a_concurrent_completion`, which fails without the fix.

**Cost.** Two more reads of the marker for each seal.
