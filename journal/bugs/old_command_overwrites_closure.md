# A command of 0.3.0 overwrites an observed closure

**Found by.** An independent tester (a model), in the code. Another model reproduced it with real processes.

**How it showed.** `site close` timed out, and its repeat exited with 0. The gate and its shard were restored while the witnesses were down. `policy set-budget` of 0.3.0, with the same archive,
timed out. `gate recover` then started a successor that accepted `policy resume`. The current `policy set-budget` exited with 3 instead, and the successor stayed closed.

**Cause.** The observation was a field of the closure's copy. Version 0.3.0 lacks [the refusal](confirmed_closure_is_overwritten.md), and stores its command in that file.

**Fix.** The observation is a marker file, `closures/GENERATION.json`, which 0.3.0 never writes. It replaces the field, which no release had. It holds no command,
so a recovery has no two commands with one sequence number to merge: it restores the copy that it finds, and then closes the successor.
With real processes and the command of 0.3.0, the copy is still overwritten, and `policy resume` now exits with 3.

`gate recover` of 0.3.0 ignores the marker, and a closure that only 0.3.0 signed or observed gets none.

**Test.** `test_command_of_0_3_0_keeps_a_closure_that_the_gate_has_shown` in `tests/unit/owner/test_unacknowledged.py`.

**Cost.** One more file in the archive of such a site. Its successor is paused as well as closed, if the closure's copy remains.
