# An upgraded auditor warned of a gap in deliveries that it had read

**Found by.** An independent tester (a model), before the release. [Another fix](move_hides_journal_gap.md) had caused it.

**How it showed.** An auditor of 0.5.0 read a journal, the replica lost its disk, and the owner acknowledged that. After the upgrade, the auditor warned that no journal recorded those deliveries.

**Cause.** The upgraded auditor reads the journals again, and its gap check ignored the ranges that 0.5.0 had stored.

**Fix.** Those ranges count for a release of which no present journal has a send.

**Test.** `unit/audit/test_release_states.py`: `test_upgraded_auditor_finds_no_gap_in_the_deliveries_that_it_has_read`. It failed without the fix.

**Cost.** If the site also moved before the upgrade, the warning remains, because the ranges of 0.5.0 name no shard.
