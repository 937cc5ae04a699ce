# A merge used a release past its retention

**Found by.** An independent tester (a model).

**How it showed.** A shard replica was partitioned while the owner set the site's first retention period. A merge that read from it just afterwards used a release that the shard had signed as removed. `--pin` did the same while a gate delivered that command again to a restored shard.

**Cause.** The replica applied the present date before it had caught up with the command. The pinned merge read the erasures before it checked that the mirror was complete.

**Fix.** The replica catches up first. A pinned merge adds the erasures of its last read, which follows that check.

**Test.** `tests/unit/shard/test_retention_catch_up.py`, and `test_pinned_merge_refuses_a_retention_that_arrives_during_its_reads` in `tests/unit/aggregator/test_erasure.py`.

**Cost.** None.
