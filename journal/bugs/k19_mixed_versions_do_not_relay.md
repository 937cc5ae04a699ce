# A gate of mixed versions waited out a broken path

**Found by.** The upgrade check; an independent tester (a model) reproduced it.

**Symptom.** An upgraded leader that was cut off from the vendor delivered nothing while its followers ran 0.2.0.

**Cause.** It expected a follower to relay, which 0.2.0 cannot do, and it no longer transferred its leadership.

**Fix.** `signedlog/transfer_fallback.py` transfers to a follower of 0.2.0 that has the path. [The upgrade check](../upgrade-check.md) has the rejected designs.
The script delivers in 1.9 s.

**Test.** `test_old_follower_that_reaches_the_vendor_replaces_an_isolated_leader`, and `python -m tests.upgrade mixed-gates`. One case there must deliver only
after the repair: a refused releaser of 0.2.0 beside two followers of 0.2.0, whose request no upgraded program sees.

**Cost.** One election for each such fault. With the changes to calls in the same commit, a gate that is cut off from the vendor waits 0.7 to 1.2 s
more, against 0.3 s before ([fault matrix](../fault-matrix.md)).

An independent tester (a model) agreed that `mixed-gates` is stricter than before it was loosened, when it skipped the excused case. It passes against 0.3.0 too.
