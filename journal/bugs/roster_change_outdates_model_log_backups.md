# A roster change after the last backups halted the model log for good

**Found by.** An independent tester (a model).

**How it showed.** The model log and its shard were restored from the backups that the manual requires. `model recover` asked for newer ones, and no
merge or audit finished again.

**Cause.** The witnesses held the roster change's entries, and the model log has no successor. The entries cannot be derived: the handover has
signatures and times.

**Fix.** Each roster change stores the entries since the newest version in the operator's archive, and `model recover` offers them. The halted log
appends them only if they replay, and lead to every checkpoint that a witness or the mirror reports.

**Test.** `integration/test_backups.py`: `test_model_log_recovers_roster_changes_that_its_backups_precede`.

**Cost.** One endpoint, one field and `roster-entries.json`. A change that 0.5.0 made has no copy, so the upgrade ends with a backup of the model log.
