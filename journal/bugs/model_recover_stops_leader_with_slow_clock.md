# `model recover` stopped a restored leader whose clock was behind the witnesses'

**Found by.** Seeds 10001714, 10002800 and 10009468 of the `admin` simulator, and seed 10001655 of `admin-files`.

**How it showed.** The model log's leader exited with `setting: restore/1 has changed since the record was built`.

**Cause.** The leader task that [corrects a restore's time](slow_clock_backdates_model_log_snapshot.md) and the request of `model recover` replaced one setting concurrently.
The replicas rejected the second record, and the task did not handle that.

**Fix.** The task reads the setting again, and repeats the correction after a backoff.

**Test.** `simulation/test_late_evidence.py::test_model_recovery_during_the_correction_of_a_slow_clock_stops_no_replica`, which fails without the fix.

**Cost.** None.
