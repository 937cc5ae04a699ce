# A withdrawn release of a site with its own witnesses was merged

**Found by.** An independent tester (a model).

**How it showed.** The site's quorum needed none of the vendor's witnesses. After a shard restore, a merge used the withdrawn release, with a warning.

**Cause.** The shard was the vendor's only record of the withdrawal.

**Fix.** The model log now [stores its position](failed_merge_logs_withdrawn_release.md), and a mirror that ends before it is behind. Always deferring such a site
would never merge it. Asking its own witnesses would let a site choose the URLs that the operator calls, which are often unreachable from the vendor.
If the model log is restored too, or the owner has 0.3.0, no node of the vendor knows of the withdrawal; the site stays in `unchecked_sites` for that reason.
The vendor's nodes then hold exactly the bytes that they would hold if the site had logged nothing since the backup, and that site must be merged, so no rule on them can fix it.

**Test.** `test_withdrawal_binds_if_neither_the_mirror_nor_a_vendor_witness_has_it` in `tests/unit/aggregator/test_withdrawal_positions.py`.
`test_unregistered_withdrawal_binds_if_only_own_witnesses_have_it` is expected to fail.

**Cost.** One more request to the model log in each merge. Not measured.
