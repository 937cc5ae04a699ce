# A unit like `20270101` blocked sealing

**Found by** an independent tester (a model).

**How it showed.** With a directory for each contract, `outcomes seal` exited with 2.

**Cause.** A date below the day was excused only in a `key=value` name.

**Fix.** If the directory's name or `--files-from` states one day, any date below it only gives a warning. It may also be a misplaced day, which `mark_complete` and `success-file` let pass silently, so the scheduler now alerts with `other_day`.

**Test.** `test_holding_back.py`.

**Cost.** None.

**Review.** An independent reviewer (a model) found the moved check as strict as before: it requires the warning inside a day, and the refusal elsewhere.
