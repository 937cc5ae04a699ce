# A shard's backup called a file undelivered that only its replica had lost

**Found by.** An independent tester (a model).

**How it showed.** A site's first file was missing on every replica. One replica then lost a later, merged file. Its backup exited with 0 without that file, and a restore lost it.

**Cause.** The replica reported the first gap that all members shared, and the backup excused every file after it. The replica's search covered only the files that it knew to be missing.

**Fix.** The replica looks for that site's files again, searches its peers, and reports the exact runs of leaves that it lacked. Any other absent or damaged file makes the backup incomplete.

**Test.** `simulation/test_unknown_files.py`: `test_confirmed_copy_has_a_file_that_follows_a_lost_one`. It failed without the fix.

**Cost.** One directory lookup for each file of such a site, in each backup.

**Review.** An independent reviewer (a model) found the changed `test_confirmed_copy_has_a_file_that_follows_a_lost_one` stricter: it still checks the copy, and now the exact ranges too.
