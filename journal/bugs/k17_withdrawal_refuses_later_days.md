# A withdrawal refused later days

**Found by.** The docs admitted it, and an independent tester (a model) reproduced it.

**How it showed.** After wrong clocks or a witness outage, an open withdrawal covered every day up to the next entry.

**Cause.** It was logged without a time, and the next agreed time stood in.

**Fix.** It [waits for an agreed time](withdrawal_with_slow_site_clocks.md). The system simulation no longer excuses such a refusal, as
it had since 372d5d4.

**Test.** `unit/gate/test_withdrawals.py`: `test_open_range_waits_for_an_agreed_date_but_a_closed_range_does_not`.

**Cost.** As in that entry.

An independent tester (a model) agreed that the system simulator again excuses no refusal of a later window.
