# After a shard's refill, an upgraded auditor warns of deliveries that it had read

**Found by.** An independent tester (a model), before the release. [Another fix](refill_hides_journal_gap.md) caused it.

**How it showed.** An auditor of 0.5.0 read a journal, the replica lost its disk, and the gate then refilled the shard. The upgraded auditor warned `journal-gap` for a delivery that it had read.

**Cause.** The ranges that 0.5.0 stored count only for a release of which no present journal has a send, and the refill is one.

**Open.** As [after a move](upgraded_auditor_reports_read_deliveries_as_gap.md), a replica's ranges cover its refill whether or not they had the first delivery, so to count them would hide a real gap.
Ranges by replica would decide it where another replica sent the refill; that was not tried. The owner can acknowledge the warning.

**Test.** `unit/audit/test_release_states.py::test_upgraded_auditor_finds_no_gap_in_read_deliveries_that_a_refill_repeats`, an expected failure.
