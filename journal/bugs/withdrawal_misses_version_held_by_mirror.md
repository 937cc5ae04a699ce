# A withdrawal missed a version that only the mirror held

**Found by.** An independent tester (a model).

**How it showed.** The model log was restored after its mirror had stored a version that no witness had seen. `policy withdraw` succeeded and listed nothing as merged, and `model recover` then published that version.

**Cause.** The model log was exempt from the check of the mirror after an election that can lose entries, because it reads the mirror before each version. A withdrawal reads no mirror.

**Fix.** The exemption is gone. A withdrawal is still stored at once, and is confirmed only after that check.

**Test.** `simulation/test_pending_versions.py`: `test_restored_model_log_confirms_nothing_before_it_has_read_its_mirror`.

**Cost.** After a reboot or restore of most of the model log, and once after the upgrade, withdrawals exit with 75 until the first shard has answered. An ordinary election needs no shard.
