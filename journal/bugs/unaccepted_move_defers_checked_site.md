# A merge deferred a healthy site for a shard that it never used

**Found by** an independent tester (a model).

**How it showed.** The vendor proposed another shard, the owner did not accept, and that shard stopped. Merges exited with 75, where 0.3.0 used the releases.
Cancelling the proposal needs every shard.

**Cause.** The fix of `former_shard_hides_withdrawal` deferred every site with such a proposal, although the vendor's witnesses cosign a move and so show that a mirror lacks it.

**Fix.** It defers only a site whose witnesses' replies are inconclusive, in pinned merges too.

**Test.** `test_witnesses_show_whether_a_site_moved_to_an_unreachable_shard`. `test_site_is_deferred_while_its_proposed_shard_is_unreachable` had a move that the
roster's witnesses never saw. It now has no vendor witnesses, as in the original bug, and also tries a pinned merge.
An independent tester (a model) agreed that it is as strict for that bug: it keeps every assertion, and fails if either kind of merge ignores the move.
It no longer covers a move that the roster's vendor witnesses never saw, which is the cost below.
`test_withdrawal_binds_after_an_override_and_a_move` is expected to fail.

**Still open.** Deferring checked sites too was tried again. That test then passes, and `test_witnesses_show_whether_a_site_moved_to_an_unreachable_shard` fails, which is this bug.
An override bypasses the vendor's witnesses, so every reachable node holds the same bytes whether the owner ignored the proposal, or overrode, moved and withdrew.
No rule merges the first site and defers the second. The first takes one outage, and the second an override and three outages, so the merge proceeds.

**Cost.** As in 0.3.0, a former shard that lacks both a witness override and the move can hide a withdrawal that the model log lacks. Speed: not measured.
