# Merge algorithm 2: the pooled mean of sites that differ

## Problem

Algorithm 1 weighs a site's mean by the inverse of its noise variance, which grows with the square of the site's size. That is optimal
only if all sites have the same true mean, and it had been chosen on a task where they nearly do ([merge-weighting.md](merge-weighting.md)).
With different label mixes, the model fits the largest customer. `plain` has the right target and collapses under one small budget.
A merge of empty tables also moved the model by up to half a clip norm.

Constraints: the same bits on every machine, no new recipe key or exclusion reason, an excluded release has no effect, and two passes
over the sites with memory that does not grow with sites times values.

## Options

`python -m benchmarks.alternatives.merge_weightings` trains a 20-class softmax classifier (7,680 values) for 12 weeks, on synthetic
features with Gaussian noise of the ledger's sigma. Each site draws its labels from a Dirichlet(0.3) distribution, which is a strong
difference. The largest site has 10,000 contracts a night, epsilon is 8, and the update has 80% of the budget, except as follows.

| Fleet | Meaning |
| --- | --- |
| 1+5 | Five more sites with 2,000 contracts |
| zipf24, zipf340 | Site *i* has 10,000 / *i* |
| 1/40, e1 | The update has 1/40 of the budget; epsilon is 1 |
| uneven24 | Every third site has epsilon 2, and the third largest has 0.08 |
| alike24, loose24 | As uneven24, with equal label mixes; with a clip norm five times too large |

With *T* as the squared distance between a site's mean and the fleet's:

- **Random effects:** a site's mean has the weight 1 / (*T* + noise), with *T* estimated by the method of moments.
- **Reliability:** a site's sum has the weight *T* / (*T* + noise).
- **Estimated, fixed:** the best linear predictor of the pooled mean. It adds to the reliability weight a prediction of the data that the
  noise hides. *T* is 1 or 10 times the estimate, or a constant.

Held-out accuracy in percent on the pooled labels, and in brackets the largest site's share of the step. Means of seeds 0 to 2:

| Weighting | 1+5 | 1+5,1/40 | zipf24 | zipf24,e1 | uneven24 | alike24 | loose24 | zipf340 | zipf340,1/40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no noise | 69.4 (50) | 69.4 (50) | 71.5 (26) | 71.5 (26) | 71.5 (26) | 82.9 (26) | 71.5 (26) | 75.7 (16) | 75.7 (16) |
| plain | 69.0 (50) | 58.6 (50) | 70.6 (26) | 46.2 (26) | 24.0 (26) | 17.7 (26) | 6.9 (26) | 69.6 (16) | 23.1 (16) |
| algorithm 1 | 59.5 (83) | 55.8 (83) | 54.6 (62) | 49.5 (62) | 51.1 (69) | 81.8 (69) | 48.9 (69) | 48.6 (61) | 44.6 (61) |
| random effects | 68.9 (51) | 56.4 (81) | 67.2 (29) | 50.1 (59) | 60.1 (38) | 81.8 (68) | 49.4 (67) | 62.6 (28) | 45.5 (58) |
| reliability 0.1 | 68.2 (53) | 56.3 (82) | 67.3 (33) | 49.2 (63) | 61.3 (40) | 81.2 (40) | 52.3 (40) | 61.5 (32) | 44.4 (60) |
| estimated x1 | 64.5 (67) | 56.3 (82) | 62.6 (40) | 50.0 (60) | 57.1 (48) | 81.8 (69) | 49.3 (68) | 59.8 (34) | 45.3 (58) |
| estimated x10 | 68.2 (53) | 57.3 (75) | 68.5 (30) | 51.9 (51) | 63.6 (33) | 81.7 (66) | 50.6 (60) | 69.1 (19) | 48.2 (46) |
| fixed 0.01 | 67.2 (57) | 56.5 (79) | 66.2 (33) | 50.5 (57) | 60.9 (38) | 81.5 (38) | 52.9 (38) | 65.2 (24) | 46.6 (54) |
| fixed 0.03 | 68.3 (53) | 57.7 (74) | 68.5 (30) | 51.9 (51) | 63.8 (33) | 80.9 (33) | 51.8 (33) | 69.0 (19) | 48.8 (45) |
| fixed 0.1 | 68.8 (51) | 58.8 (65) | 69.7 (28) | 53.1 (41) | 65.8 (30) | 80.0 (30) | 49.0 (30) | 71.1 (17) | 50.8 (33) |
| fixed 0.2 | 68.9 (50) | 58.9 (60) | 70.1 (27) | 53.2 (36) | 66.3 (29) | 79.3 (29) | 46.2 (29) | 71.8 (16) | 50.7 (27) |
| fixed 0.3 | 69.0 (50) | 59.1 (57) | 70.3 (27) | 53.0 (34) | 66.5 (29) | 78.9 (29) | 44.2 (29) | 72.0 (15) | 50.0 (24) |
| fixed 1 | 69.0 (50) | 58.9 (53) | 70.5 (27) | 51.0 (29) | 66.2 (28) | 77.0 (28) | 38.1 (28) | 71.6 (15) | 45.1 (18) |

The choice, fixed 0.2, on seeds 100 to 104, which had no part in it:

| Weighting | 1+5 | 1+5,1/40 | zipf24 | zipf24,e1 | uneven24 | alike24 | loose24 | zipf340 | zipf340,1/40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no noise | 69.4 (50) | 69.4 (50) | 69.2 (26) | 69.2 (26) | 69.2 (26) | 82.8 (26) | 69.2 (26) | 74.5 (16) | 74.5 (16) |
| plain | 69.0 (50) | 61.0 (50) | 68.4 (26) | 47.1 (26) | 26.0 (26) | 17.3 (26) | 7.6 (26) | 68.5 (16) | 23.1 (16) |
| algorithm 1 | 60.1 (83) | 56.8 (83) | 53.1 (62) | 48.1 (62) | 51.1 (69) | 81.8 (69) | 48.3 (69) | 46.6 (61) | 42.9 (61) |
| fixed 0.2 | 69.0 (50) | 60.6 (60) | 68.0 (27) | 52.6 (36) | 66.3 (29) | 79.5 (29) | 46.9 (29) | 70.9 (16) | 49.7 (27) |

## Choice

A fixed *T* of 0.2 squared clip norms. From 0.1 to 0.3 the results are flat where sites differ. It gains 4 to 24 points over algorithm 1 on
those fleets. It costs 2.3 points where all sites are alike and 1.4 with the loose clip norm, because it accepts noise to avoid a bias
that is absent or small there. Both fleets also have a large site with a tiny budget. On the demo's task, whose sites are nearly
alike, `benchmarks.merge_accuracy` with uneven budgets went from 88.9% to 88.8% at epsilon 8, and from 88.1% to 86.8% at epsilon 1.
`algorithm = 1` remains for such a fleet.

A constant also makes the weights a function of counts and sigmas alone. So no vector can choose its own weight, one pass over the vectors
suffices, and `plan simulate` can predict the step's noise.

## Wrong guesses

- **Estimating *T* was expected to win.** It lost 4 to 12 points to the constant on four fleets. The estimate minimises one week's error, but
  noise averages out over the weeks and a bias does not. Ten times the estimate recovered most of that, and would need another pass.
- Reliability weights looked sufficient. At 340 sites they drop the small sites' two thirds of the data and rescale the rest, which doubles
  the largest site's share. The prediction term spreads that mass evenly over the sites that are precise enough.
- Shrinkage was expected to handle empty tables. It limits the step, but leaves it near its maximum when the noise is near the clip norm.

## Empty tables

The step's norm in clip norms, as the mean and the maximum of 300 weeks of pure noise at epsilon 8:

| Sites | Values | Algorithm 1 | New weights alone | With the evidence ramp |
| --- | --- | --- | --- | --- |
| 2 | 32 | 0.41, 0.54 | 0.41, 0.54 | 0.0002, 0.06 |
| 6 | 7,680 | 0.034, 0.039 | 0.034, 0.035 | 0, 0 |
| 340 | 32 | 0.41, 0.55 | 0.41, 0.55 | 0, 0 |

The ramp tests the fleet's weighted count, not each site's, so many sites that are each within the noise still train. Using a noised count in
its own weight would inflate that sum by a bias that grows with the fleet. The size is therefore the fleet's mean count, unless the site's
count is more than 6 sigmas from it.

## Two passes

The first pass needs scalars only: each release's count, variances and norm, and the norm of each site's sum. They give the exclusions and
then the weights. The second adds up the weighted vectors.

Algorithm 1's coordinate-wise median needs every site's vector at once. Clipping by norm would stream, but lets a false count reverse the
step. A centre that is accumulated in the first pass would depend on excluded releases. So the median is over the 64 sites with the largest
shares and one row for all others: 52 MB at 100,000 values, for any fleet. On the 340-site fleet, the distance from the pooled mean was
0.0525 with 65 rows and with 340. The cost is that 33 colluding sites, instead of half the fleet, can move the median.

The pinned digests were the same with NumPy's AVX2 and AVX-512 paths disabled. No second architecture was available.

## Accuracy on the demo's task

`python -m benchmarks.merge_accuracy` trains the demo's 32-feature logistic regression on synthetic clauses. Its 24 sites
release nightly, and site *i* has 1,000 / *i* contracts a night. Every third site has a quarter of the stated epsilon, and
the last has a hundredth. Figures are held-out accuracy in percent, the mean of 3 runs. The true weights score 90.5.

| After week | 1 | 2 | 3 | 4 | 6 | 8 | 10 | 12 | Range of the runs at week 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without noise | 76.0 | 81.4 | 83.5 | 85.0 | 86.8 | 87.7 | 88.4 | 88.9 | |
| Epsilon 8 | 75.4 | 81.1 | 83.1 | 84.8 | 86.5 | 87.5 | 88.2 | 88.7 | 88.7 to 88.8 |
| Epsilon 1 | 74.1 | 77.9 | 79.9 | 82.1 | 83.9 | 84.9 | 85.8 | 86.3 | 85.2 to 86.9 |

The task is small, with 3 queries. Noise grows with the square root of the dimension and of the number of queries.
