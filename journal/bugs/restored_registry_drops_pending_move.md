# `vendor propose` cancels a pending move after a restore of the registry

**Found by.** An independent tester (a model).

**How it showed.** The vendor rotated its key, proposed a move to a site that had not accepted the new key, and restored the registry to before that proposal. A plain `vendor propose` then cancelled the move. 0.5.0 kept it.

**Cause.** The former key signs that site's proposals. Without the registry's copy, the command ignores such a proposal, because that key may have leaked.

**Still open.** Keeping it would let the vendor sign a thief's move again, which is worse. A second signature by the current key would tell them apart, but changes the notes that sites of 0.5.0 read, and was not tried. Proposing the move again repairs it.

**Test.** `test_restored_registry_keeps_a_move_that_a_former_key_signed` in `integration/test_stale_proposals.py` is expected to fail.

**Cost.** None.
