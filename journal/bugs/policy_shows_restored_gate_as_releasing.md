# `policy show` said that a restored gate was releasing

**Found by.** An independent tester (a model).

**How it showed.** After a restore from `node backup`, the state was "releasing" while every release [stayed pending](restored_gate_releases_before_recovery.md).

**Cause.** The gate's policy reply reports a halt, but not that wait.

**Fix.** The command asks for the pending restore. Its state names `gate recover`, and `--json` has `is_awaiting_recovery`. The reply itself is unchanged, because a client of 0.5.0 rejects a new field.

**Test.** `test_policy_shows_the_wait_for_a_recovery` in `tests/simulation/test_restored_groups.py` failed before the fix.

**Cost.** One endpoint, and one more request for each read of the policy.
