# A restore undid a confirmed closure

**Found by.** An independent tester (a model).

**How it showed.** `site close` timed out, and its repeat exited with 0. The gate and its shard were restored while the witnesses were down, so the gate had not halted.
After another `site close` or a withdrawal timed out, `gate recover` started a successor that accepted `policy resume`. After a witness override, the site delivered a release.
The repeated `site close` was a regression of [an earlier fix](successor_repeats_unsent_closure.md). Version 0.3.0 fails the override too.

**Cause.** Only an acknowledgement protected a command's copy, and a repeat that finds the site closed gets none. The next command took the closure's sequence number and overwrote its copy.

**Fix.** While the gate lacks an observed closure, other policy commands and overrides are refused, and a repeated closure keeps the observation. It is not treated as a rollback:
if no witness saw the closure, the gate never halts, and `site close` must be able to log it again.

**Test.** `test_no_command_overwrites_a_closure_that_the_gate_has_shown` and `test_override_is_refused_without_a_closure_that_the_gate_has_shown` in `tests/unit/owner/test_unacknowledged.py`.

**Cost.** One more listing of the archive for each policy command; not measured.
