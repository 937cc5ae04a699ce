# A unit that was removed from the register still left

**Found by.** An independent tester (a model).

**How it showed.** The owner paused, removed 50 of 100 units and resumed. The day left with 100.

**Cause.** A day kept the register from the start of its reading. Dropping the totals had been [tried](../changed-days.md), and let the
register move the send time.

**Fix.** The day is read again, early enough for twice the first reading's time. If that overruns, the first totals leave on time. After any
command of the owner the register is compared once more, and the send waits for that reading. So only the owner moves the send time.

**Test.** `test_new_register_applies_and_moves_the_send_time_only_with_a_command_of_the_owner`.

**Cost.** A second reading if the register changed. Without a command, a change after the refresh does not apply.

**Changed test.** An independent tester (a model) agreed that the former test expected this bug. Its replacement still checks that the
register alone never moves the send time.
