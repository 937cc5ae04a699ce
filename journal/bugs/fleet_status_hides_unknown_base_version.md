# `fleet status` showed another window's base versions

**Found by.** An independent tester (a model).

**How it showed.** A Sunday's update named a version that does not exist. After Monday's release, `--window SUNDAY` gave no warning, and the merge excluded the
update.

**Cause.** The operator read the base versions from the mirror's newest run, whatever the window.

**Fix.** The shard reports those of the window's releases, which it reads anyway. The operator's own search is gone.

**Test.** `tests/unit/aggregator/test_fleet_status.py`: `test_unknown_base_versions_are_those_of_the_requested_window`. It failed without the fix.

**Cost.** `/v1/window-status` has the new field `base_versions`, only for an operator that sends `egressgate-next-plans`. A shard of 0.5.0 reports none. The
command makes fewer requests.
