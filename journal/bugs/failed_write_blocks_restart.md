# A failed write kept its replica down for good

**Found by.** An independent tester (a model).

**How it showed.** On ext4 over a thin-provisioned loop device that was briefly full, the unwritten end of `raft.log` gave `EIO` on reads, and the restart failed.
The script `k06_unwritten_pages_read_as_stored` showed it, by exiting with 2. With 0.3.0 the replica restarts.

**Cause.** Since [read errors raise again](transient_read_error_discards_data.md), the scan of the unindexed tail did too.

**Fix.** The marker names the last entry that a replica can have acknowledged. Gates, the model log and shards remove an unreadable tail after it. Without a marker,
as after a reboot, the node still stops, because the tail may hold acknowledged entries.

**Test.** `test_unreadable_tail_is_removed_only_if_the_marker_proves_it_unacknowledged` and `test_member_starts_after_a_failed_write_left_an_unreadable_tail`.
An independent tester (a model) agreed that `tests/simulation/runtime/disk.py` is as strict as before: a truncation ends the fault only of pages that it removes whole.

**Cost.** None known.
