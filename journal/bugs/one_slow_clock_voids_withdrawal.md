# One slow clock decided the date after midnight

**Found by.** An independent tester (a model).

**How it showed.** At 00:01 UTC, with one replica 4 minutes slow, a withdrawal of today exited with 0 and refused nothing.

**Cause.** A round ended with the first majority within tolerance, and took its earliest timestamp.

**Fix.** A round now asks further replicas until a majority has one date. Requiring close timestamps instead would delay every round while
one clock is off and another replica hangs.

**Test.** `unit/gate/test_withdrawals.py`: `test_one_slow_clock_does_not_decide_the_date_after_midnight`.

**Cost.** While two clocks are on either side of midnight, a round waits for the third replica, for up to 5 s if that hangs. Not measured.
