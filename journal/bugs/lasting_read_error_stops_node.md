# A lasting read error stopped a witness or a shard replica for good

**Found by.** It was the recorded cost of [an earlier fix](transient_read_error_discards_data.md).

**How it showed.** With one unreadable page in a witness's state, in the `identity` file or at the end of a shard's log, the node stopped at every start, or at its first append, until its directory was emptied.

**Cause.** A node could not tell a lasting error from one that ends a moment later, and so discarded nothing.

**Fix.** A starting witness or shard replica retries such pages for 10 minutes, and is not ready meanwhile. It then replaces them with zeros, or cuts off a last page (`storage/unreadable_pages.py`).
The marker no longer matches, so the node catches up from the others, as after any damage. That discards less than emptying the directory did. A fault of the whole device still stops the node, and discards nothing.
An unreadable `identity` file counts as damaged at once, since the directory's content then decides.

**Still open.** In a gate or the model log, an unreadable entry that no peer has, or an unreadable tail after a reboot, stops the replica. The same rule in `LogFile.open_log` worked for the tail, and was undone:
that tail may be the only copy of a committed entry, the existing test forbids its removal, and `node backup` opens the same class on a live directory. A file of one page cannot be told from a failed device.

**Test.** `test_member_recovers_from_an_unreadable_last_page`, `test_witness_keeps_all_readable_records_after_a_read_error`, `test_lasting_fault_of_the_device_discards_no_page` and
`test_unreadable_identity_file_is_replaced_unless_the_content_is_foreign`. All inject the errors; no failing device was tried. `test_replica_starts_despite_an_unreadable_tail_after_a_reboot` is expected to fail.

**Changed check.** The witness's test expected a failed start during a transient error. It now ends the error during the start, and also checks the marker.

**Cost.** A witness reads one more byte of each page at its start. A witness loses the evidence of a conflict in a discarded page.
