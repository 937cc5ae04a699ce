# Two `cluster up` calls stopped the cluster

**Found by.** An independent tester (a model).

**How it showed.** Both exited with 2, and all 13 nodes were stopped.

**Cause.** The second restarted the nodes while the first awaited them. The first took that for a failed start, and stopped every node.

**Fix.** A restart holds a second lock until its nodes are ready. `cluster down` does not take that lock.

**Test.** `test_concurrent_starts_leave_every_node_running` in `tests/integration/test_cluster_lifecycle.py`.

**Cost.** None.
