# A repeated seal included a refused part

**Found by.** An independent tester (a model).

**How it showed.** After a failed seal, a write raised `ConflictError`, but its DELETE failed, and the next seal took its rows. A late DELETE left the
sealed day without a listed file.

**Cause.** The refusal relied on a best-effort deletion. That is safe under a final marker, but a pending manifest can be replaced.

**Fix.** Under a pending manifest, a write is refused only after its undo has succeeded, and no newer list has the part. If one has, the part is
uploaded again, and the write returns. If the undo fails, the error is no `ConflictError`, and the outcome is unknown, as after any failed request.

**Test.** `test_write_that_overlaps_a_failed_seal_is_refused_only_if_it_is_undone`. Its cases `refused` and `late` fail without the fix.

**Cost.** Up to three more requests for a write that overlaps a seal.
