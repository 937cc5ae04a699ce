# `model verify` blamed the loss of a payload that the version had excluded

**Found by.** An independent tester (a model).

**How it showed.** While a shard was being refilled, `model verify` and `stats export` exited with 2 for a version that they recomputed a minute later.

**Cause.** If any file was missing, any logged loss inside the version's ranges was taken for that file's.

**Fix.** The read records which files are missing, and only the loss of one of those is permanent.

**Test.** `tests/unit/aggregator/test_file_reader.py`: `test_only_the_loss_of_the_missing_file_makes_a_version_unverifiable`. It failed without the fix.

**Cost.** None.
