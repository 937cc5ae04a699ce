# `vendor propose` cancelled a pending move after a restore of the registry

**Found by.** An independent tester (a model).

**How it showed.** The vendor rotated its key, proposed a move to a site that had not accepted the new key, and restored the registry to before that proposal. A plain `vendor propose` then cancelled the move. 0.5.0 kept it.

**Cause.** Only the former key signed that site's proposals. Without the registry's copy, the command [ignores such a proposal](former_vendor_key_blocks_shard_move.md), because that key may have leaked.

**Fix.** The newest key adds a second signature. The model log verifies both, and serves a site only the first, so sites read the same bytes as before.
The registry lists a replaced proposal under each signature alone, so that a replay with fewer or reordered signatures is still recognised.

**Test.** `test_restored_registry_keeps_a_move_that_a_former_key_signed` in `integration/test_stale_proposals.py`, and `test_changed_signatures_of_a_replaced_proposal_restore_no_move` in `integration/test_leak_responses.py`.

**Cost.** One more signature for each such site. An operator's command line of 0.5.0 cannot read such a proposal from an upgraded model log.

**Still open.** A move that was proposed before the rotation, and that the registry lacks, is still cancelled: a thief's proposal has the same bytes.
`test_restored_registry_keeps_a_move_that_preceded_a_key_rotation` is expected to fail.
