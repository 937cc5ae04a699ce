# A late replacement held back a day that `outcomes seal` had sealed

**Found by** an independent tester (a model).

**How it showed.** The writer restored its part, whose new nonce did not match the manifest.

**Cause.** Only `mark_complete` recorded the restored digests of flagged parts.

**Fix.** Both share that step, which runs on the listing that follows the pending marker.

**Test.** `test_replacement_that_overlaps_sealing_leaves_a_readable_day`.

**Cost.** The command downloads a replaced part twice more.
