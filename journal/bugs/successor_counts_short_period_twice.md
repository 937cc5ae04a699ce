# An audit counted a successor's first period twice

**Found by.** An independent tester (a model).

**How it showed.** After a change from quarters to years and a successor, the audit listed overlapping periods, a lifetime epsilon of 12.05 instead of 8.00, and
`lifetime-understated`. Setting the lifetime cap again, as that warning advises, doubled `earlier_rho`.

**Cause.** A successor's ledger lacks the earlier periods, so its first one has the full calendar bounds. The audit merged only periods with equal bounds.

**Fix.** The audit merges that period with the one that was open on the day of the recovery, unless that one ends later. If none was open, it starts where the earlier
periods end. The ledger's rules are unchanged. `set-budget --lifetime-epsilon` likewise no longer takes a predecessor's earlier periods for part of a successor's first one.

**Test.** `test_successor_period_does_not_overlap_earlier_periods` in `tests/unit/audit/test_recoveries.py`.

**Cost.** None. An `earlier_rho` that is already overstated stays, because the ledger never lowers it. Auditors of 0.3.0 still count the period twice.
