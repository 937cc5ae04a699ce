# A writer finished a failed seal with every file

**Found by** an independent tester (a model).

**How it showed.** After `outcomes seal --files-from` got a 503, the next write sealed the superseded file too: 190 in place of 100.

**Cause.** In a store, any writer completes a pending marker, and that of the command had no list.

**Fix.** The command's pending marker holds its manifest. A writer looks its part up there, and never publishes it, because the command may have failed for an unfinished export. Another seal or `mark_complete` replaces it.

A writer of 0.5.0 still completed it, and listed the superseded file when that was tried. So that pending marker has format 2, which such a writer refuses with "upgrade needed".

**Test.** `test_writer_does_not_finish_a_seal_that_failed`.

**Cost.** The manifest is uploaded twice. A write of 0.5.0 that overlaps the command in a store raises that error, with an unknown outcome.
