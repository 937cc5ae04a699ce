# An erasure that arrived after a successor stayed overdue

**Found by.** Seed 2097 of the `admin-erasure` simulator.

**How it showed.** An `erase` reached one shard replica, which was down while the restored gate started a successor. The entry later spread, and the shard
removed the payloads, but every audit reported `erasure-overdue`.

**Cause.** A statement had only the windows of the newest generation, and the successor had repeated the unacknowledged command as a plain withdrawal.

**Fix.** A statement also has an earlier generation's range if every later generation has closed those windows, and so holds no payload of them.

**Test.** `simulation/test_admin_erasure.py::test_shard_states_an_erasure_that_only_a_late_entry_of_an_ended_log_commands`, which fails without the fix.

**Cost.** None.
