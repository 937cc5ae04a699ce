# A clock that stepped forward during reading blocked the scheduled releaser

**Found by.** An independent tester (a model), who read the code for the cause of one `releaser serve` that had stopped logging and ignored SIGTERM for 60 s.

**How it showed.** The event loop ran no other task, and no signal handler, for a time in proportion to the step.

**Cause.** The path checks visited every send time that the step had skipped. Each read the clock three times, and none waited.

**Fix.** The next checks are those of the first send time after the present.

**Test.** `test_clock_that_steps_forward_during_reading_does_not_block_the_event_loop`. Without the fix, a step of 1,000 intervals read the clock 3,001 times without yielding.

**Cost.** None.

**Whether it caused that hang is unproven.** Its load steps the clock by a day, which is 28,800 intervals, and its commands shared a small part of one core. No stack was recorded.
**Wrong guess: a lost cancellation.** 1,180 cancellations of a ledger's read at random moments, with up to two dead replicas, all took effect.
