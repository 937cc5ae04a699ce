# A power failure left a sealed day without its rows

**Found by** an independent tester (a model).

**How it showed.** On ext4, `_SUCCESS` survived, and the exported file had 0 bytes.

**Cause.** Sealing synced only the marker and its directory.

**Fix.** Both ways of sealing first sync the listed files and their directories. `mark_complete` skips parts, which are durable.

**Test.** `test_exported_files_are_durable_before_their_marker`.

**Cost.** One `fsync` for each local file.
