# `fleet status` listed released queries as missing

**Found by.** An independent tester (a model).

**How it showed.** While a moved site's payload file was being copied, the queries of a merged window were under `missing_queries`.

**Cause.** Every query without an arrival time counted as missing, also if its release was outstanding or lost.

**Fix.** Those queries appear only under `outstanding_queries` or `lost_queries`. The state is still `partial`.

**Test.** `tests/unit/shard/test_payload_files.py`: `test_file_beyond_the_quota_is_refused_until_the_quota_is_raised` and
`test_loss_refunds_the_quota_and_deletes_the_partial_file`. Both failed without the fix.

**Cost.** None.
