# A rotated owner key could exclude its site from every merge

**Found by.** An independent tester (a model), in the [registration of withdrawals](failed_merge_logs_withdrawn_release.md). No release had the bug.

**How it showed.** After `roster rotate-key owner`, the former key signed a fork of the roster chain with a successor log, and registered a withdrawal in it.
Every later merge deferred the site as behind.

**Cause.** The model log learns of a rotation only from the next merge. It kept the greatest position permanently, without the chain that proved it.

**Fix.** The model log registers no withdrawal whose chain contradicts the shard's, or the rosters that a rotation has sent to it. A position is stored with its chain's digests.
A merge does not wait for one whose chain contradicts the mirror's, but [its range still binds](../roster-branches.md#withdrawals). A registration replaces a position on another
branch only if the site's shard or a merge has seen the new branch. Dropping each position once a merge has seen a later roster was rejected:
that would also drop a valid one, before any version has read it.

The replicas' logs keep every registration, so each site now has 256 MiB for them. A later withdrawal relies on the mirror and the witnesses, and its command reports the effect as unknown.

**Test.** `test_rotated_owner_key_neither_defers_the_site_nor_hides_a_later_withdrawal` in `tests/unit/aggregator/test_withdrawal_positions.py`.
`test_former_owner_key_cannot_replace_a_registered_withdrawal`, `test_registrations_of_one_site_take_bounded_storage`.

**Cost.** One stored digest for each roster of a site that has withdrawn, and one report item for each site with a new withdrawal. Speed: not measured.
