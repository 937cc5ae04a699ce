# A day left early when the releaser's clock stepped back

**Found by.** An independent tester (a model).

**How it showed.** After a step of 100 s, with `retry_interval_seconds = 24`, the day was logged at once, 102 s before its send time. After a step during the reading, it left one or more intervals before it was due.

**Cause.** A wait ends early if the clock steps back by more than an interval, and its callers took that for the send time or the time of a path check. The send time was also computed again after the reading, with no lower bound.

**Fix.** The wait reports whether its time has come. If not, the attempt sends nothing more. Its send time never moves back.

**Test.** `test_day_waits_for_its_send_time_after_the_clock_steps_back`.
