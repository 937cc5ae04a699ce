# An old journal gap excused every later checkpoint

**Found by.** An independent tester (a model).

**How it showed.** A replica's disk was replaced, and an audit reported the gap. A record of an invented checkpoint was then appended to another replica's journal.
The audit was `proven`, with a warning. Version 0.3.0 reported `unjustified-send`.

**Cause.** Any gap, however old, counted as evidence of a restore.

**Fix.** A gap excuses no further record of a journal once an audit of a confirmed log has decided that journal to its end. A record that is first read
together with the gap, as with a new state directory, is still excused: it looks like a lost checkpoint of 0.3.0, which has no signatures.

**Test.** `test_gap_excuses_no_checkpoint_after_its_audit` and `test_gap_excuses_an_earlier_checkpoint_that_its_audit_could_not_check`.
`test_gap_excuses_no_invented_checkpoint_that_the_same_audit_reads` is expected to fail.

**Cost.** One more field in the auditor's journal state.
