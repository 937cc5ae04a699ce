# One broken agent dominated a fleet of more than 64 sites

**Found by.** An independent tester (a model).

**How it showed.** Among 90 sites, one reversed update turned a step of 0.8 into -0.3.

**Cause.** The sites beyond the 64 largest were summed before they were clipped, so one of them had the radius of all.

**Fix.** Algorithm 4 clips each site by itself, and the step is 0.755. The centre is still the median of 64 sites, which bounds its cost. The radius comes from all sites,
since that of the largest would clip small sites for their sampling noise. On the nine fleets of `benchmarks.alternatives.merge_weightings`, seeds 100 to 104,
every accuracy equals that of algorithm 2 to the printed decimal.

**Test.** `test_one_broken_site_is_clipped_whatever_its_rank` in `tests/unit/lineage/test_pooling.py`.

**Cost.** One more pass over the sites' sums, and two norms for each site.
`benchmarks.weekly_merge --sites 340 --values 10000`, alternately on a busy machine: 1.91, 2.49 and 1.84 s with an operator of 0.3.0, and 2.24, 2.40 and 2.59 s
with this one. That includes the other changes to a first merge.
