# A recovery executed deletions that no log had

**Found by.** An independent tester (a model).

**How it showed.** A `policy erase` that exited with 75 and was never logged deleted the payloads 30 days later, through a successor. So did a `set-retention`.
With an owner's directory from before a successor, `gate recover` on the healthy gate submitted the abandoned command itself.

**Cause.** A successor repeated every archived command with an unknown outcome, which is safe only for those that restrict releases. The report of a successor submitted the archive's first command without checking its type.

**Fix.** An archived `erase` or `set-retention` counts only with an acknowledgement, of itself or of a later command whose digests lead back to it. A later sequence number is no proof: another copy of the archive may have used the earlier one.
Otherwise an `erase` becomes a plain withdrawal, until a log has passed its expiry, and a retention period is only reported. The report submits only a `start-successor`.

**Test.** `simulation/test_deletions.py`.

**Cost.** If only a lost entry had the command and its reply never arrived, the owner must repeat it. `unacknowledged_commands` names it.
