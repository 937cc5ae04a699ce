# An audit gave up while a rebooted shard replica was catching up

**Found by.** `faults/test_exclusion.py`, in one run of CI.

**How it showed.** One shard replica was dead, and another had just rebooted. An audit with a long timeout exited with 75 after 0.13 s, although that replica had caught up by then.

**Cause.** The read of the mirror's head ends as soon as a majority has refused it, so that a stalled shard costs an audit no timeout. Both running replicas refuse during the catch-up.

**Fix.** The audit repeats that read for up to 3 s.

**Test.** `simulation/test_rebooted_shard_audit.py`, which failed before.

**Cost.** An audit takes 3 s longer while most of a shard's replicas run and refuse.
