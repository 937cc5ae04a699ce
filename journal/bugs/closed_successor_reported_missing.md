# A past `closed` became `missing`

**Found by** an independent tester (a model).

**How it showed.** A closed successor log delivered a withdrawal, and the nights before that delivery changed their state.

**Cause.** A closed successor opens no period, so its start was taken from its newest receipt.

**Fix.** Its start is the time of its first receipt.

**Test.** `test_later_delivery_of_a_closed_successor_keeps_past_nights_closed`.

**Cost.** One more record is read for such a log.
