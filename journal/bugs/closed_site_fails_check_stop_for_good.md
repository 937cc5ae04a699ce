# A closed site failed the stop check for good

**Found by.** An independent tester (a model).

**How it showed.** After `vendor replace-witness`, one closed site, whose roster never changes, made the check refuse every other witness.

**Cause.** The check covered every stored roster, and a witness reads no entries.

**Fix.** For a log that lacks its quorum, the witness asks that log's shard whether the site is closed or removed. Without an answer, the log counts.
Judging by a log's last request was rejected on paper, because an open site also looks idle after a witness's restart.

**Test.** `test_witness_ignores_a_closed_site`, which fails without the fix.

**Cost.** A new open endpoint on shards, `/v1/closure`. Whoever knows a log's origin can learn that it is closed. A closed site's erasure may have to
wait for a reboot.

**Review.** An independent reviewer (a model) found the expected failure's script looser than the original, since it had dropped the final release
without the stopped witness. That step failed only because the new witness lacked the cluster's simulated clock. With that clock, the whole original
passes, with and without its trigger.
