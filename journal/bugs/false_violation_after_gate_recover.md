# A recovery accused an honest gate

**Found by.** An independent tester (a model).

**How it showed.** An audit read the record of a checkpoint that no witness received. The gate was restored, recovered, and logged the release again
with new noise. Every later audit was `violated`.

**Cause.** Any journalled checkpoint outside the log was a violation, although a restore legitimately loses unwitnessed entries.

**Fix.** It is a violation only if the log is confirmed and not halted, its generation has not ended, and every journal was read and has no gap. With
a gap it counts as one more. Reads under a chain that `gate recover` has yet to restore also wait for a confirmed log, and are checked again whenever
the chain grows. After the upgrade, stored violations of both kinds are decided again from the journal. If that no longer has the record, the gate has
lost data, and the violation is dropped.

**Test.** `tests/unit/audit/test_journal.py`: `test_unwitnessed_checkpoint_that_a_restore_lost_is_only_a_gap`,
`test_read_under_an_archived_chain_is_justified_once_the_log_has_that_chain`.

**Cost.** Once a journal has had a gap, a checkpoint outside the log is the warning `journal-gap`. A dishonest gate could always have omitted that
record.
