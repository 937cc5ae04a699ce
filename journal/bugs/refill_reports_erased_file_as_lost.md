# A refill made every erased file a lost one

**Found by.** An independent tester (a model).

**How it showed.** After `policy erase` and a gate's refill, each audit warned `payload-lost`, `fleet status` listed the file as lost, and a new auditor showed a delivered release as `lost`.

**Cause.** The refilled gate logs the loss of each file that no source has, and only `release` allowed for an earlier erasure.

**Fix.** The warning, the event and the release's `delivery` ignore a loss that follows the release's erasure or the end of its retention. A shard lists such a release as erased.

**Test.** `unit/audit/test_release_states.py`: `test_loss_of_an_erased_file_is_not_reported`. It failed without the fix.

**Cost.** `fleet status` also says erased of a file that was first lost and then erased. The gate still logs one entry for each erased file.
