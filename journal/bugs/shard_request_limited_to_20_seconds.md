# A slow shard was never merged

**Found by.** An independent tester (a model).

**How it showed.** At 2.5 Mbit/s a page of 8 MiB takes 28 s, and the merge exited with 75 whatever `--timeout` was.

**Cause.** Pages had the timeout that detects a silent shard, which is at most 20 s.

**Fix.** A page, which is requested only after the shard has answered, has 60 s, or half of `--timeout`. The reproduction now ends in 29 s.

**Test.** `test_page_may_take_longer_than_the_timeout_of_a_silent_shard` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** A shard that fails between its first answer and a page is deferred after that longer time.
