# A restore that kept every send journal gave a false violation

**Found by.** An independent tester (a model).

**How it showed.** A pause was committed during a witness outage. Every replica was restored except for its `send-journal`, and the next
audit after a release reported `unjustified-send`. With the journals restored too, it was `proven`.

**Cause.** Only a journal gap was evidence of lost entries. A record had just a size and a root, so the lost checkpoint looked like one that a faulty
replica had invented.

**Fix.** The first record of each tree has the request's note, as `signed_tree`. If a replica majority signed a tree that the log lacks, that majority
has lost it, and the audit reports a `journal-gap`. Without those signatures it is still a violation. A dishonest majority gains nothing, because it
could already get that warning by truncating a journal. The existing `checkpoint` element was not used: auditors of 0.3.0 would defer each retry
as a claim of its own.

**Test.** `test_lost_checkpoint_beside_intact_journals_needs_a_replica_majority` and `test_journal_has_the_roster_and_each_signed_tree_once`. The former
expected failure had a record without signatures, which must stay a violation, and does.
`test_lost_checkpoint_in_an_intact_journal_of_0_3_0_is_no_violation` is expected to fail.

**Cost.** One note in the journal for each checkpoint; the time was not measured. A record of 0.3.0 has no note, so the bug remains for it.

**No fix exists for records of 0.3.0.** The expected failure and the `other tree` case of `test_send_that_the_log_does_not_justify_is_a_permanent_violation` give the auditor
the same input: gapless journals, and one record with a size and a root that the log lacks. The restore erased the entries and signatures, and the witnesses, which were down, hold
nothing. One case must be `violated`, and the other must not.

An independent tester (a model) agreed that the replacement is stricter: the former test would have excused an invented checkpoint.

The auditor keeps only 257 `signed_trees`, but losing more gave no false violation. An independent tester (a model) lost 257, 258 and 300 trees on the unit
tests' site, with and without an earlier audit, and with a late repeat of the first tree. All 12 cases gave a `journal-gap`, and all failed without the notes.
A deferred record keeps its own note, and a replica journals the note again whenever the root changes.

[Later fixed](../unverifiable-records.md): such records of 0.3.0 are unverifiable, and no test of it is expected to fail.
