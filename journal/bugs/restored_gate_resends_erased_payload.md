# A restored gate sent an erased payload again

**Found by.** An independent tester (a model), from another's lead.

**How it showed.** A gate was restored from `node backup` to before an acknowledged erasure, and so were its witnesses. It refilled its emptied shard with the erased payload, which stayed there until `gate recover`.

**Cause.** Only the admission of releases [waited for the recovery](restored_gate_releases_before_recovery.md). Deliveries did not, although only the owner's archive still had the erasure.

**Fix.** Until that wait ends, the gate sends no range with a release's payload, and no file.

**Test.** `simulation/test_lost_erasures.py`: `test_restored_gate_refills_the_shard_only_after_its_recovery`. Both cases failed without the fix.

**Cost.** A restored gate's undelivered releases, and each entry behind them, wait for `gate recover`. So `policy withdraw` and `policy erase` can exit with 75 until then. After a reboot of most replicas, they wait until each member has answered once.

**What remains.** A disk snapshot [cannot be recognised](snapshot_undoes_unwitnessed_stop.md), so that gate still sends the payload. `test_restore_of_disk_snapshots_sends_no_erased_payload` is expected to fail.
