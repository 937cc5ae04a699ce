# A killed removal blocked other roster changes

**Found by.** An independent tester (a model).

**How it showed.** After SIGKILL of `vendor remove-site`, `roster revoke-certificate operator` failed and advised `--resume`, which that command lacks.

**Cause.** A change that no later call continues deleted `pending-change.json` in a `finally` block. Other changes took a remaining file for a resumable change.

**Fix.** No such change blocks another: a removal, an announcement, a new enrolment or raised serials. The advice for an unfinished `roster accept-proposal` no longer names `--resume`.

**Test.** `simulation/test_deletions.py`: `test_killed_removal_blocks_no_other_roster_change`. It failed without the fix.

**Cost.** None.
