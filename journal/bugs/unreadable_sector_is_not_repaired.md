# One unreadable sector crashed a replica at every start

**Found by.** An independent tester (a model).

**Symptom.** A sector of `raft.log` returned `EIO`, and the replica exited. The same sector filled with zeros was repaired.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** An unreadable page reads as zeros, so the existing checksums and repairs apply to logs, indexes, votes, a witness's state, the send journal
and the identity file. A repair that fails with `EIO` is repeated for whole pages, because the kernel must read a page to change a part of it. A failed
read of SQLite causes a rebuild. If a file's first, middle and last pages are all unreadable, the node still stops: otherwise a passing fault of the
device would truncate the log. This fix was later [narrowed](transient_read_error_discards_data.md).

**Test.** `test_unreadable_page_reads_as_zeros_and_can_be_repaired` and `test_unreadable_device_is_not_reported_as_damage`. Both, like the script,
inject the errors; no failing device was tried.

**Cost.** One `fstat` for a read that reaches the end of its file.
