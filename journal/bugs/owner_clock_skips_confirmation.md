# A fast clock on the owner's machine skipped a confirmation

**Found by.** An independent tester (a model).

**How it showed.** Five hours before the end of a quarter, `set-budget --period quarter` raised the open period from epsilon 2 to 8 without `--yes`.

**Cause.** The command took the pending budget for the one in force, by the local clock.

**Fix.** A change asks the gate for its time, which opens any period that is due, and is then judged on the open period of the log and the next one. That also
holds if the period ends before the command is logged. Reports use the time of the gate, and the local clock only if the gate gives none within 5 s.

**Test.** `integration/test_pending_limits.py`: `test_change_is_judged_at_the_gates_time`.

**Cost.** `policy show`, `plan explain` and `site doctor` make an idle gate ask its witnesses for the time, and take up to 5 s longer while those hang.
