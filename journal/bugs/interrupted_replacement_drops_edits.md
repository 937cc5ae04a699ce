# An interrupted replacement lost the edits to `node.toml`

**Found by.** An independent tester (a model).

**How it showed.** After a failed write, the repeated `replace-replica` exited with 0, and the new replica had no `proxy_url`.

**Cause.** The second run took its settings from the first run's incomplete directory.

**Fix.** A link in `log/` names the retired directory from before its rename until the new one is complete.

**Test.** `test_replacement_keeps_edits_after_a_kill_at_every_step` in `tests/integration/test_interrupted_commands.py`.

**Cost.** None.
