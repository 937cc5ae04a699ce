# A gate's disk snapshot undoes a stop that no witness saw (open)

**Found by.** An independent tester (a model).

**How it showed.** The owner paused while the witnesses were down. The gate was restored from disk snapshots, and released before `gate recover`.

**Cause.** Only the replicas and the owner's archive had the stop. Afterwards the replicas, the witnesses and the shard hold the same bytes as after a power cut without a stop, and the gate cannot call the owner's machine.

**Fix.** None is possible without a cost to that other history. A gate that treats each election without a verified majority as a restore was tried in the simulator. It sent nothing after the snapshot, and nothing after a plain reboot of its replicas either, until the owner ran `gate recover`.
Refusing a stop until the witnesses have it would let their outage keep data leaving. `node backup` [records the restore](restored_gate_releases_before_recovery.md), and a releaser that saw the stop repeats it.

**Test.** `test_restore_of_disk_snapshots_keeps_an_unwitnessed_stop` in `tests/simulation/test_known_restore_issues.py` is expected to fail.
