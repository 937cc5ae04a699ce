# A successor keeps the budget of an abandoned branch

**Found by.** An independent tester (a model).

**How it showed.** The newer of two backups of the gate held an unwitnessed epsilon of 50. After the older was restored, the log had an epsilon of 2, which timed out but was logged,
or stayed at 8. The newer backup was then restored, and the successor had epsilon 50.

**Cause.** Only acknowledged copies were compared with the gate's log, and the successor was built on the gate's diverged ledger.

**Fix.** The same as for [a stale archive](stale_archive_overrides_delivered_commands.md), with the same cost. Unacknowledged copies are compared too, and a later acknowledgement confirms them.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_successor_has_the_stricter_budget_of_an_unwitnessed_branch`.
