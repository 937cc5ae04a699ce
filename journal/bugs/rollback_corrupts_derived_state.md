# A rollback to 0.4.0 corrupted a replica's derived state

**Found by.** An independent tester (a model).

**How it showed.** One replica ran 0.4.0 on a log of format 3, and was upgraded again. It then skipped every later entry while it reported ready, and halted the log once it led.

**Cause.** 0.5.0 added fields to the stored ledger and kept `DERIVED_STATE_VERSION` at 1. So 0.4.0 loaded the snapshot without a replay, and saved it without those fields.

**Fix.** The version is 2. Each earlier release then replays the log, and stops at a record that it cannot read. The upgrade also rebuilds any state that was corrupted in this way.

**Test.** `tests/unit/storage/test_derived_schema.py` describes every table of a gate, the model log and a shard, and compares that with the file of the present version. That of version 1 was written by 0.4.0, so 0.5.0 fails the test.

**Cost.** Each gate, model log and shard replica replays its log once, at its first start after the upgrade or after a rollback.
