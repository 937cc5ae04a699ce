# A restore lost an unwitnessed pause

**Found by.** The docs admitted it, and an independent tester (a model) reproduced it.

**How it showed.** Most replicas were restored after `policy pause`, and the next release was delivered.

**Cause.** Only the replicas and the owner's archive had the stop.

**Fix.** The releaser stores a paused [policy version](refused_release_leaves_later.md), and states it with its next release. A gate
that has passed its rollback check, is not paused and has [no later resume](command_erases_lost_stop.md) repeats the stop.

The rest has no fix. If no releaser saw the stop, a restore and a power loss without any stop leave the gate, the witnesses and the releaser
with the same state, and the second must not need the owner. `gate recover` covers that case. A replica that kept
its disk suffices too: in six simulated restores of the other two, with the third up or down, the stop held.

**Test.** `unit/gate/test_policy_version.py`: `test_releaser_repeats_a_stop_that_a_restore_has_lost`. `integration/test_owner_controls.py`:
`test_releaser_stores_a_pause_until_it_sees_the_resume`. `test_stop_that_no_releaser_has_seen_survives_a_restore` is an expected failure.

**Cost.** A new file, `tls/pause-*.json`, which needs a writable directory. A releaser can now stop its own site's releases, which it could
already withhold.
