# A merge used a mirror that the witnesses contradicted

**Found by.** An independent tester (a model).

**How it showed.** After a fork, the vendor restored the shard to a longer branch without a withdrawal. The witnesses held the withdrawal's branch, and the merge used the withdrawn release.

**Cause.** The operator asked the witnesses only whether their tree was larger than the mirror's.

**Fix.** It sends the mirror's root too (`/v1/differing-logs`). If the witnesses that hold exactly that tree leave room for another quorum, it fetches the others' signed checkpoints, and computes the mirror's root at their sizes.
A contradiction defers the site. Deferring on any smaller tree was rejected, because a lagging witness beside a stopped one is an ordinary fault.

**Test.** `test_merge_compares_the_witnesses_with_the_mirror_by_digest`.

**Cost.** A new endpoint. For a witness of 0.5.0, the operator fetches each site's checkpoint if too few others confirm it.
