# A restore that keeps every send journal gives a false violation

**Found by.** An independent tester (a model).

**How it showed.** A pause was committed during a witness outage. Every replica was restored except for its `send-journal`, and the next
audit after a release reported `unjustified-send`. With the journals restored too, it is `proven`.

**Cause.** Only a journal gap is evidence of lost entries. Without one, the lost checkpoint looks like one that a dishonest gate invented.

**Fix.** Open. Accepting such a checkpoint would also accept the invented one. The manual says to restore the journal with the rest.

**Test.** `test_unwitnessed_checkpoint_that_was_lost_beside_intact_journals_is_no_violation`, an expected failure.

**Cost.** None.
