# `fleet status` hid why a shard was stalled

**Found by.** An independent tester (a model).

**How it showed.** After a power cut that one shard replica did not survive, the command said only "no reply from shard-0". The replicas had replied with the cause and with `node exclude`.

**Cause.** The command discarded the error of the shard's request.

**Fix.** Its message quotes that error, and `--json` has it as `shard_error`.

**Test.** `faults/test_exclusion.py::test_power_cut_that_one_replica_does_not_survive_needs_one_command`. It failed without the fix.

**Cost.** None.
