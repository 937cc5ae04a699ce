# An override on a restored gate reported a roster fork

**Found by.** The `admin` simulator, seed 10017195.

**How it showed.** A recovery abandoned an unwitnessed roster, and the shard stored the successor's roster instead. The witnesses were then lost, and the gate and the owner's directory were restored
from a backup with the abandoned roster. `roster set-witnesses --override` exited with 1 and `roster-fork`, and named no remedy.

**Cause.** Before an override, the gate asks its shard whether the log is complete. It refused the override if the shard had further entries, but passed on the shard's error if it had other rosters.

**Fix.** That case is refused too, with exit code 3 and the advice to run `gate recover`, which selects the branch.

**Test.** `test_override_of_an_abandoned_roster_asks_for_a_recovery`.

**Cost.** None.
