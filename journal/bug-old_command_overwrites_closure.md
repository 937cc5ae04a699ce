# A command of 0.3.0 overwrites an observed closure

**Found by.** An independent tester (a model), in the code. Another model reproduced it with real processes.

**How it showed.** `site close` timed out, and its repeat exited with 0. The gate and its shard were restored while the witnesses were down. `policy set-budget` of 0.3.0, with the same archive,
timed out. `gate recover` then started a successor that accepted `policy resume`. The current `policy set-budget` exited with 3 instead, and the successor stayed closed.

**Cause.** Version 0.3.0 ignores `is_observed`, so it lacks [the refusal](bug-confirmed_closure_is_overwritten.md), and stores its command in the closure's file.

**Open.** A second copy, under a name that 0.3.0 never writes, would survive. It was not implemented: two commands would share a sequence number, so a recovery would have to
merge them or omit a timed-out withdrawal, and each step that moves a copy away would need both files. `gate recover` of 0.3.0 would still ignore it.

**Test.** `test_command_of_0_3_0_keeps_a_closure_that_the_gate_has_shown` is expected to fail.
