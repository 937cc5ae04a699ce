# A lost change of witnesses became a permanent violation

**Found by.** An independent tester (a model).

**How it showed.** A move to another witness group was committed while the former group was down, and an audit read the journals. A restore
lost the move, and the owner cancelled it. The next audit stored an `unjustified-send`. With 0.3.0 the script also gives one.

**Cause.** The first audit deferred the checkpoints that went to the new witnesses. The next checked their destination again, under the
restored chain.

**Fix.** The state keeps which deferred checkpoints had an approved destination. That alone failed if no audit had read the committed chain. So a
replica also journals its newest roster, as `roster_note`, after each start and each change. If the owner signed it as a link of this log's chain, it
justifies that replica's requests until the journal names another. Their trees are still checked, and requests to that destination after the restore are violations.

**Test.** `test_checkpoint_stays_approved_after_a_restore_loses_its_roster`, `test_lost_roster_that_no_audit_could_read_is_no_violation`, and the
three tests of true violations after it.
`test_lost_roster_in_a_journal_of_0_3_0_is_no_violation` is expected to fail.

**Cost.** Two more fields in the auditor's journal state, and one roster in the journal for each start and change. A journal of 0.3.0 has no roster, so
there the violation remains if no audit read the committed chain. No auditor can fix that: the restore erased the gate's only copy of the owner's approval, so the
log and the journals are the same as those of a gate that sent to an unapproved URL.

An independent tester (a model) agreed that the rewritten test is as strict for journals of this version. Its former record, without a roster, is one that only 0.3.0 writes.

Another tester (a model) showed on real processes that a lost key rotation suffices. If a replica of 0.3.0 read the mirror under that roster, audits stay `incomplete`, with
`undecided-send`. `test_read_under_a_lost_roster_in_a_journal_of_0_3_0_is_decided` is expected to fail.

[Later fixed](../unverifiable-records.md): such records of 0.3.0 are unverifiable, and no test of it is expected to fail.
