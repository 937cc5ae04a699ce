# A recovery extended a withdrawal

**Found by.** An independent tester (a model).

**How it showed.** After `gate recover`, a withdrawal covered later days, and a delivered release was excluded for good.

**Cause.** An entry in the same second as its predecessor looked undated. Its date came from its first checkpoint, which a refill does not
restore. A successor also repeated a lost withdrawal from the owner's archive with its open range.

**Fix.** A new withdrawal [has its own time](withdrawal_with_slow_site_clocks.md). For a stored one whose first checkpoint is lost, the
first receipt bounds the date. An archived one ends at the date of its acknowledged entry, or else at that of the ledger for which it was
signed.

The script's set-up waits for two withdrawals with one entry time, which can no longer occur, so it exits with 2. Its replacement sets the
clock back between the two. That fails with 0.3.0 and passes now, with and without `refill`. An independent tester (a model) agreed
that it is as strict: only the set-up differs, and 0.3.0 fails both cases and passes the control.

**Test.** `unit/gate/test_withdrawals.py`: `test_refill_keeps_the_range`, also for an entry of 0.3.0. `unit/owner/test_session.py`:
`test_successor_repeats_a_lost_withdrawal_only_up_to_its_date`.

**Cost.** An archived command has the new field `log_time`, which 0.3.0 ignores. A withdrawal that 0.3.0 logged during an outage still ends
when that outage did: no record has its true date. `test_undated_withdrawal_does_not_extend_to_the_end_of_an_outage` is an expected failure.
