# A clock step during a round backdated later entries

**Found by.** An independent tester (a model).

**How it showed.** One withdrawal was dated yesterday, 1 s after every clock had advanced by a day. The simulator reproduces that result
with a step during a round; whether the original run had one is unknown.

**Cause.** The leader compared its wall clock with its value at the round's end, but the timestamps were from before the step.

**Fix.** It compares with the round's start, and so measures the time again.

**Test.** `test_clock_step_during_a_round_does_not_backdate_a_withdrawal`.

**Cost.** One more round after such a step.
