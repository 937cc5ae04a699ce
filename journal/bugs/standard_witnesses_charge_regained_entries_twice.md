# With standard witnesses, regained releases are charged twice

**Found by.** An independent tester (a model).

**How it showed.** A site with four litewitnesses started a successor after a restore of its gate and shard. A newer backup of the shard then brought back three releases of the same branch.
`lifetime_rho_remaining` fell permanently, although the forfeited period had already counted them. The audit showed only that period.

**Cause.** A standard witness reports a size but no root, so the successor's final head has `UNKNOWN_ROOT`. `_find_counted_size` and `_list_late_charges` in `gate/branch_spend.py`
compare that root with the copy's, and take the forfeited branch for a second one.

**Still open.** No fix was tried. The proposed one: a copy of the final head's size is the forfeited branch if a witness quorum has cosigned its checkpoint.
Also, `gate recover` exits with 75 and only "HTTP 403" until the witnesses' operator registers the successor's origin. Its message should name that step.

**Test.** `tests/open_bugs/scripts/standard_witnesses_charge_regained_entries_twice.py` is expected to fail.
