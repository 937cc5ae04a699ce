# Releases that waited for receipts kept others from being forwarded

**Found by** an independent tester (a model).

**How it showed.** The releaser could not reach the leader, and the shard was down. Of eight concurrent releases of 128 KiB, three were not logged in 60 s. Version 0.3.0 logs all eight.

**Cause.** A follower [forwarded one large request at a time](forwarded_copies_block_slow_links.md). The leader holds the poll of a logged release for 5 s,
and its client polls again at once, before the refused clients return.

**Fix.** A follower refuses only a request whose body equals one that it is forwarding. All eight are then logged.

**Test.** `test_large_release_that_waits_does_not_block_the_forwarding_of_others`. The earlier fix's test now sends the same request twice, as a hedge does, instead of two with different attempt IDs.
An independent tester (a model) agreed that it is as strict for copies: it fails if a copy is forwarded, or if a finished request is still refused.
It no longer limits distinct requests, which is the fix. In the last 10 s of a timeout, polls differ in `wait_seconds`, so they are not copies.

**Cost.** Distinct releases share a slow link again. At 1 Mbit/s between the replicas, four concurrent releases of 512 KiB took up to 55 s instead of 23 s, in one run each, so more would exceed their timeout.
With eight, some did in six of nine runs on a busy machine, and all did in one run of 0.3.0.
