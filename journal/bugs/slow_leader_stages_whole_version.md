# A slow leader of the model log was not replaced while it staged a version

**Found by.** An independent tester (a model).

**How it showed.** The leader sent at 2 Mbit/s. `model init` with 10 MiB took 55 s, and the election came only after the upload to the mirror.

**Cause.** That upload precedes the followers' copies, and no detector timed it.

**Fix.** The leader reports it to its followers like a client's upload, and they compare the links. The command then took 13 s, in one run.

**Test.** `test_leader_with_a_slow_uplink_is_replaced_while_it_stages_a_version` in `tests/simulation/test_version_files.py` fails without the fix.

**Cost.** A slow mirror also causes the followers' probes, but no election.
