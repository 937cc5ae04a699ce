# A node that moved back to its former machine was verified with old data

**Found by.** An independent tester (a model).

**How it showed.** A gate replica moved from machine A to B, B's disk died, and the replica moved back to A, which had not rebooted. It formed a majority with a lagging peer. A logged release disappeared, and in a variant a release left after `policy pause`.

**Cause.** The marker on A's tmpfs still matched A's old data, and named no copy of the node. Shards, witnesses and the model log had the same marker.

**Fix.** A node leaves a machine in one of two ways. `node retire` now deletes the marker. `--disk-destroyed` raises the serial of the node's certificate, so each node records its serial beside the marker, and deletes a marker of another serial.
A marker of 0.5.0 has no serial. It is kept if it is newer than the certificate's file, so that a rolling upgrade keeps each replica verified.

The report proposed the digest of the TLS key. But `renew-certificates --new-authority` replaces every key, and a group with one lost machine would then have had no verified majority, just after a leak. Another authority may also keep the key across a move.

**Test.** `tests/integration/test_marker_owner.py`, for all four roles on real processes.

**Cost.** A node whose retirement is cancelled is unverified, as after a reboot.
