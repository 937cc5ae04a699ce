# A successor applied a command that the gate never received

**Found by.** An independent tester (a model), as a lead that a script then confirmed.

**How it showed.** `policy resume` was killed after it archived its command, and `policy show` confirmed the pause. After the gate and its shard lost their disks, the successor was not paused. An abandoned `set-budget` likewise raised epsilon from 8 to 80.

**Cause.** The archive stores a command before it is sent, and a successor repeated every archived command that the gate lacked.

**Fix.** The archive cannot tell a command that never arrived from one whose reply and entry are both lost, so the successor takes the stricter reading. Only the last command can be in doubt. If it is unacknowledged, and resumes, raises epsilon or delta of the budget or the lifetime cap, or shortens the period, the earlier setting follows it. It is not simply dropped, because the forfeited period and lifetime spend must still cover it. An unacknowledged plan, withdrawal, pause, closure or other budget change is still repeated.

**Test.** `test_successor_omits_only_an_unacknowledged_relaxation` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** If such a command did take effect, and the mirror lost it too, the owner must issue it again.
