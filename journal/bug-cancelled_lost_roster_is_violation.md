# A lost change of witnesses became a permanent violation

**Found by.** An independent tester (a model).

**How it showed.** A move to another witness group was committed while the former group was down, and an audit read the journals. A restore
lost the move, and the owner cancelled it. The next audit stored an `unjustified-send`. With 0.3.0 the script also gives one.

**Cause.** The first audit deferred the checkpoints that went to the new witnesses. The next checked their destination again, under the
restored chain.

**Fix.** The state keeps which deferred checkpoints had an approved destination. Their trees are still checked, and later requests to that
destination are violations. If the first audit could not read the committed chain, nothing is approved, and the violation remains.

**Still open.** That last case. `test_lost_roster_that_no_audit_could_read_is_no_violation` is expected to fail.

**Test.** `test_checkpoint_stays_approved_after_a_restore_loses_its_roster`.

**Cost.** One more field in the auditor's journal state.
