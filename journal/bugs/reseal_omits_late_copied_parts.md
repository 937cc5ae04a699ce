# Sealing again left out a part that was copied late

**Found by.** An independent tester (a model).

**How it showed.** Two hosts' parts were copied to one day, which was sealed before the second arrived. The next seal excluded that part without a warning, which also ended the scheduler's alert.

**Cause.** Every part that a marker lacks was taken for a refused write whose deletion had failed.

**Fix.** The two have the same bytes, and a local day can be a copy of a store's. So the command fails, and names `--files-from`. Parts that a seal has excluded stay out.

**Test.** `test_files_that_were_left_out_stay_out_when_a_day_is_sealed_again`. It used to expect that the first such seal excludes the part by itself, which was this bug.

**Cost.** If a refused part remains in a store, sealing again needs a list of the files, or that part's deletion. An independent tester (a model) met that in the repair after an unfinished replacement,
in 1 of 25 rounds of random faults. It stays, because a copy between buckets after `mark_complete` looks the same.
