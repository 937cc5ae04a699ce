# Nodes started without the lock after a killed `cluster up`

**Found by.** An independent tester (a model).

**How it showed.** From the code: SIGTERM during `cluster up` left the launcher running, so an immediate `cluster down` or `cluster up` could miss its nodes.

**Cause.** Only SIGINT killed the launcher, and the directory's lock ended with the command.

**Fix.** The launcher and its children inherit the lock, and close it once they are recorded. Unlike a signal handler, this covers SIGKILL too. The nodes still start, as they keep running after a later signal, but the next command waits for their records and finds them all. The override of `_launch_nodes` in `tests/faults/cluster.py` only gained the new parameter.

**Test.** `test_launcher_of_a_killed_command_holds_the_lock_until_its_nodes_are_recorded` in `tests/integration/test_cluster_lifecycle.py`.

**Cost.** The next command waits for the launcher's start; not measured.
