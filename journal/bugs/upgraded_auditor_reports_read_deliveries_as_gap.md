# An upgraded auditor warned of a gap in deliveries that it had read

**Found by.** An independent tester (a model), before the release. [Another fix](move_hides_journal_gap.md) had caused it.

**How it showed.** An auditor of 0.5.0 read a journal, the replica lost its disk, and the owner acknowledged that. After the upgrade, the auditor warned that no journal recorded those deliveries.

**Cause.** The upgraded auditor reads the journals again, and its gap check ignored the ranges that 0.5.0 had stored.

**Fix.** Those ranges count for a release of which no present journal has a send.

**Test.** `unit/audit/test_release_states.py`: `test_upgraded_auditor_finds_no_gap_in_the_deliveries_that_it_has_read`. It failed without the fix.

**Cost.** None.

**Still open.** If the site also moved before the upgrade, the warning remains until the owner acknowledges it. The ranges of 0.5.0 are merged and name no shard, and the move's delivery covers every entry.
They are therefore equal whether or not that auditor had read the first delivery, and to count them would hide a real gap again.
`test_upgraded_auditor_finds_no_gap_in_read_deliveries_to_a_former_shard` is the expected failure, and `test_upgraded_auditor_finds_a_gap_that_a_move_had_hidden` has the real gap.
