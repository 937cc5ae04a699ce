# Followers kept copying a version from a replaced leader

**Found by.** An independent tester (a model).

**How it showed.** The leader of five model-log replicas sent to its peers at 2 Mbit/s. It was replaced, but `model init` with 10 MiB exited with 75 after 75 s.

**Cause.** The new leader asked for the same files, and each follower answered with its running copy. That copy kept its slow source, because bytes still arrived. With three replicas, the two leaders are a majority.

**Fix.** A poll from the present leader cancels the copies that other members asked for. The stored chunks remain. The command then took 23 s, in one run.

**Test.** `test_follower_continues_a_copy_from_the_new_leader` in `tests/unit/gate/test_file_failover.py` fails without the fix.

**Cost.** The chunks that are in flight during an election are requested again.
