# The date of a withdrawal that 0.3.0 logged during an outage

Without an agreed time, a gate of 0.3.0 gave a withdrawal the previous entry's time. Suppose that the witnesses are down from day 0 to day 4.

| Case | History | Right answer for window 3 |
| --- | --- | --- |
| A | The owner runs `policy withdraw --all` on day 1 | Admit it |
| B | The owner runs it on day 4, just before the witnesses return | Refuse it |

Both give the same leaves and the same witnessed checkpoints, byte for byte. The entry is already written, so it cannot gain a fact. A send journal has only one
replica's unconfirmed clock, and no refill restores it.

The gate refuses in both cases, because a release cannot be recalled. No supported gate writes such an entry, and a stored one stops mattering once the outage is older than `lookback_days`.

**Test.** `test_undated_withdrawal_covers_every_day_on_which_it_may_have_been_logged` in `unit/gate/test_withdrawals.py` runs both cases and compares their logs.

An independent reviewer (a model) agreed that no recorded fact separates the cases; the test compares the leaves and the checkpoints. The owner could declare the date afterwards,
but that would be a command that narrows a withdrawal, and a withdrawal's range never changes.
