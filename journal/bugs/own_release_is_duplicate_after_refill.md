# A call that spanned a refill called its own release a duplicate

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** A releaser was suspended after its request committed. The gate delivered it, lost every disk, and was recovered. The resumed command exited with 0, and said that its input was not used. The values, the charge and the status were right.

**Cause.** Attempt IDs never leave the site, so a refilled entry has none, and the gate took it for another attempt's.

**Fix.** Neither side can tell that entry from a concurrent client's, so `duplicate` is null, which means unknown. The gate states its log's size in each reply, and a release request repeats the size that preceded its attempt.
A refilled entry below that size is still a duplicate, so a later repeat reports what it did before.

**Test.** `unit/releaser/test_refilled_gate.py` failed without the fix. It replaces an expected failure that required `is_duplicate` to be false from the gate alone, which would be wrong for a concurrent client's release.

**Cost.** One header in each direction, and a third value of `duplicate`. A releaser of 0.5.0 sends no size, and gets true as before.
