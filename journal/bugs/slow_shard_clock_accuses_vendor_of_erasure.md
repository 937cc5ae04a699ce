# One slow clock made audits accuse the vendor of an erasure

**Found by.** An independent tester (a model).

**How it showed.** The retention of a paused site had ended. A shard replica whose clock was three days slow answered an audit, which reported `erasure-unlogged`, also after the clock was corrected.

**Cause.** The replica signed `ended_through`, which follows the clocks of a majority, with its own time. The auditor judges the one by the other.

**Fix.** A statement's time is never before the end of the retention that it states, by the shard's own rules. A rule that the log lacks is still reported.
The auditor still keeps a statement if a later one differs only in time, because the earlier time is the evidence of a premature erasure.

**Test.** `simulation/test_shard_erasure.py`: `test_replica_with_a_slow_clock_dates_no_statement_before_its_retention_ended`. It failed without the fix.

**Cost.** None. A statement that a shard of 0.5.0 signed with such a clock keeps its finding.
