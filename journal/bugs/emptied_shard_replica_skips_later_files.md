# An emptied shard replica skipped the files after a lost one

**Found by.** An independent tester (a model).

**How it showed.** One file of a departed site was lost on every replica. Each disk was then replaced in turn, after the last had become ready, and all of that site's later files disappeared. 0.5.0 does the same.

**Cause.** Replicas compare the prefix whose files they hold, so none copied a file after its peer's first gap.

**Fix.** Before an unverified replica becomes ready, it asks its peers for each file that it still lacks and has space for. Each scrub of a site does the same.

**Test.** `simulation/test_unknown_files.py`: `test_shard_replica_copies_a_file_that_follows_a_lost_one`.

**Cost.** One search among the peers for each missing file, at such a start and in each scrub. A process restart during the refill leaves those files to the scrub.
