# A successor that had opened no period kept a late erasure overdue

**Found by.** Seeds 10001118 and 10004977 of the `admin-erasure` simulator.

**How it showed.** An `erase` of an ended log reached the shard after a successor had started. That successor opened no period, because the site was closed or was restored again.
The shard removed the payloads, but every audit reported `erasure-overdue`.

**Cause.** [An earlier fix](late_erase_stays_overdue.md) states such a range once every successor has closed its windows. A successor closes them only with its first period.

**Fix.** A successor without a period has no release, so it does not prevent the statement.

**Test.** `simulation/test_late_evidence.py::test_shard_states_a_late_erasure_beside_a_successor_that_opened_no_period`, which fails without the fix.

**Cost.** None.
