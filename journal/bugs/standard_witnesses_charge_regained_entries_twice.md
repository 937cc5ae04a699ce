# With standard witnesses, regained releases are charged twice

**Found by.** An independent tester (a model).

**How it showed.** A site with four litewitnesses started a successor after a restore of its gate and shard. A newer backup of the shard then brought back three releases of the same branch.
`lifetime_rho_remaining` fell permanently, although the forfeited period had already counted them.

**Cause.** Late entries were free only if the witnesses listed their tree before the successor's final head. A standard witness lists no trees, and reports a size without a root.

**Fix.** A standard witness cosigns only one branch, so `is_covered_by_forfeit` counts its cosignature of the regained checkpoint as its list, unless another witness shows a fork.
That also covers a part of the lost entries, and mixed rosters. Which entries may still leave is decided as before.
A standard witness's HTTP 403 or 404 now names the origin and key that its operator must register, as a successor needs.

**Test.** `test_regained_entries_are_not_charged_again` in `tests/unit/gate/test_standard_witnesses.py` fails without the fix.

**Cost.** If a quorum's standard witnesses were restored and cosigned two branches, the smaller one can go uncounted. A recovery assumed the same already for entries that it copies at once.
A charge that 0.5.0 has logged stays.
