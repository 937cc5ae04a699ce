# A write that overlapped `mark_complete` on another mount raised `OSError`

**Found by.** The release check (a model), with `writer_lock_is_local_to_one_mount`. It was a regression from 0.5.0, and lost no confirmed row.

**How it showed.** An agent that catches `ConflictError` died with EINVAL.

**Cause.** The writer maps a refused part, to see whether the sealed day has its rows. On FUSE, `mmap` fails if another mount has renamed the file since `open`.

**Fix.** Any error of that mapping leads to the revoked name, as a missing file did.

**Test.** `unit/releaser/test_revoked_staged_file.py`, which failed without the fix.

**Cost.** None.
