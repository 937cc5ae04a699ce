# A successor applied a command that the gate never received

**Found by.** An independent tester (a model), as a lead that a script then confirmed.

**How it showed.** `policy resume` was killed after it archived its command, and `policy show` confirmed the pause. After the gate and its shard lost their disks, the successor was not paused. An abandoned `set-budget` likewise raised epsilon from 8 to 80.

**Cause.** The archive stores a command before it is sent, and a successor repeated every archived command that the gate lacked.

**Fix.** The archive cannot tell a command that never arrived from one whose reply and entry are both lost, so the successor takes the stricter reading. After unacknowledged commands, each field of the budget and the lifetime cap has the stricter of its values, including the lookback, the run count and the payload cap. Those commands are not simply dropped, because the forfeited period and lifetime spend must still cover them. An unacknowledged resume leaves the successor paused. So does a change of plan, which is repeated: it may both add and remove queries, so neither plan is safe without the owner's decision.

An unacknowledged closure [becomes a pause](successor_repeats_unsent_closure.md).

**Test.** `test_successor_omits_only_an_unacknowledged_relaxation` in `tests/unit/gate/test_owner_recovery.py`, and `tests/unit/owner/test_unacknowledged.py`.

**Cost.** If such a command did take effect, and the mirror lost it too, the owner must issue it again, or resume after a plan.
