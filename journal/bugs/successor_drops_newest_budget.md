# A successor lost the newest budget

**Found by.** An independent tester (a model).

**How it showed.** A budget that was lowered to epsilon 1 a month returned to 8 a quarter. With an offline key that always happened.

**Cause.** The pending budget can be logged only after the forfeited period has opened. A run that ended in between left a healthy gate, for which the next run did nothing.

**Fix.** The budget is signed and archived together with the bootstrap. Before it starts the successor, the command stores the remaining step and its report in the archive, and any later run finishes them. A budget that the owner set in between wins. The command also rewrites `tlog-policy.txt`, which still named the ended log.

**Test.** `test_repeated_recovery_sets_the_pending_budget_and_reports_the_successor` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** The new file `unfinished-recovery.json` in the owner's archive, at format 1.
