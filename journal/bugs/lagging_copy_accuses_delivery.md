# A delivery under a lost roster was a false violation

**Found by.** An independent tester (a model), in the code.

**How it showed.** On the unit tests' site, an audit whose copy lacked a delivery's entries stored an `unjustified-send`, because a restore had lost the
roster that the delivery carried. It was not tried on real processes.

**Cause.** The journalled roster could not decide the delivery yet, and was then forgotten. The log's own chain refused it.

**Fix.** A deferred delivery keeps the chain under which it was journalled, and is checked under it.

**Test.** `test_delivery_beyond_the_copy_is_checked_under_its_lost_roster`.

**Cost.** One chain in the auditor's journal state for each such delivery, while any record is deferred.
