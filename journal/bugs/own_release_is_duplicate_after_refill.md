# A call that spans a refill calls its own release a duplicate

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** A releaser was suspended after its request committed. The gate delivered it, lost every disk, and was recovered. The resumed command exited with 0, and said that its input was not used. The values, the charge and the status were right.

**Cause.** Attempt IDs never leave the site, so a refilled entry has none.

**Open.** Neither side can tell that entry from another client's: the gate has lost the ID, and the client has no reply to compare. A third value of `duplicate` would change the reply's format.

**Test.** `unit/gate/test_known_refill_issues.py` is expected to fail.
