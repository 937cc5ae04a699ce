# A move to another witness group could not be cancelled

**Found by.** An independent tester (a model).

**How it showed.** The owner had removed one of four witnesses. Proposing the site's present group then exited with 3, and a plain `vendor propose` kept the move. 0.5.0 cancelled it.

**Cause.** The check against retired witness keys refused every group that has one.

**Fix.** The proposal omits the retired keys. It is refused only if the rest are fewer than the vendor's witnesses in the roster.

**Test.** `test_move_is_cancelled_after_the_owner_has_removed_a_witness` in `integration/test_stale_proposals.py`.

**Cost.** None.
