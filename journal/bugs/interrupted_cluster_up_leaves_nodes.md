# Nodes started after an interrupted `cluster up`

**Found by.** An independent tester (a model).

**How it showed.** After Ctrl-C in `cluster up`, an immediate `cluster down` reported a stopped cluster, whose nodes then started. After an immediate second `cluster up`, 16 nodes lost their records and survived `cluster down`.

**Cause.** The launcher has its own session, so it forked the nodes after the interrupted command had released its lock.

**Fix.** An interrupted command kills its launcher, and waits until the forked nodes are recorded. For SIGTERM and SIGKILL, see `killed_cluster_up_leaves_launcher.md`.

**Test.** `test_interrupted_start_leaves_no_launcher_that_forks_later` in `tests/integration/test_cluster_lifecycle.py`.

**Cost.** None.
