# An old journal gap excused every later checkpoint

**Found by.** An independent tester (a model).

**How it showed.** A replica's disk was replaced, and an audit reported the gap. A record of an invented checkpoint was then appended to another replica's journal.
The audit was `proven`, with a warning. Version 0.3.0 reported `unjustified-send`.

**Cause.** Any gap, however old, counted as evidence of a restore.

**Fix.** A gap excuses no further record of a journal once an audit of a confirmed log has decided that journal to its end. That left a record that is first read
together with the gap. So a gap also excuses no checkpoint without a replica majority's signatures, once its journal has shown that it records them. That
expectation ends where the journal itself loses records, names a roster that cannot be linked, or has [a record of 0.3.0](downgraded_replica_is_accused.md), until the next signed tree.

**No fix exists for records of 0.3.0.** They have only a size and a root. An invented root and the root of lost entries are both hashes of nothing that the auditor
can read, so the two journals are the same, and one needs `violated` while the other forbids it.

**Test.** `test_gap_excuses_no_checkpoint_after_its_audit` and the four tests after it. Of those, `test_gap_excuses_no_invented_checkpoint_in_a_journal_of_0_3_0` is expected to fail.

**Cost.** Three more fields in the auditor's journal state.

An independent tester (a model) agreed that the renamed expected failure is unchanged, and that its record is one that only 0.3.0 writes.

[Later fixed](../unverifiable-records.md): such records of 0.3.0 are unverifiable, and no test of it is expected to fail.
