# A refill dropped the payloads of a removed site

**Found by.** An independent tester (a model).

**How it showed.** After `vendor remove-site` without `--erase`, a shard that was emptied or restored declined the merged payloads that the gate delivered again. So did the new shard of a move. `model verify` exited with 2.

**Cause.** The removal did not state where the declined payloads begin. Each shard took the size of its own mirror, and the lowest won.

**Fix.** A second annotation has that position, and no shard declines anything before it, or without it ([the design](../site-removal.md#at-a-shard)).

**Test.** `simulation/test_deletions.py`. The `admin-erasure` oracle no longer excuses a removal without `--erase` for payloads that a shard held.

**Cost.** A new annotation, and its field in `revocations.json`. A removal takes a second roster change if a shard is silent or a merge overlaps it. A removal by 0.5.0 declines nothing after a refill, until it is repeated.

**Review.** An independent reviewer (a model) found `erased-without-command` stricter, and no assertion changed in `test_removed_sites.py`.
