# The model log served an auditor key that only lost rosters listed

**Found by.** The `admin` simulator.

**How it showed.** A site moved to another shard and rotated the auditor's key. A restore lost both rosters, and `gate recover` started a successor with a third
key. The second key still read the lineage.

**Cause.** The shard of the lost move never learns of the successor, and kept confirming its branch. The recovery did not tell the model log of its roster.

**Fix.** The model log refuses a branch that its stored chain supersedes, whichever shard confirms it. `gate recover` sends a chain that has revoked a key to
the shard and the model log, and exits with 75 until both have stored it, unless it has `--skip-model-log`.

**Test.** `simulation/test_admin_branches.py::test_model_log_refuses_an_auditor_key_that_only_a_lost_move_lists`, which was an expected failure.

**Cost.** Two more requests in such a recovery.
