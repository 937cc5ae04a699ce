# Replacing a shard's disks lost a payload that a restore had returned

**Found by.** An independent tester (a model).

**How it showed.** The gate logged the loss of a merged payload, and a restore of the shard returned its file. Each replica was then emptied in turn, and none copied the file.

**Cause.** A replica kept a whole file after its logged loss, but never searched its peers for one.

**Fix.** The search of a start and of the scrub includes such files. No receipt waits for them, and no metric counts them. Every start now searches, because a restart may have interrupted a refill.

**Test.** `simulation/test_unknown_files.py`: `test_emptied_replica_copies_a_file_that_returned_after_its_logged_loss`. It failed without the fix.

**Cost.** One request to each peer for each lost or undelivered file, at each start and in each scrub.
