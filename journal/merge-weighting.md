# How a merge weighs sites

This is algorithm 1. [merge-pooling.md](merge-pooling.md) has its fault and its successor.

## Problem

Sites differ a hundredfold in size and in sigma, and one may be broken. A merge sees only noised sums and noised
counts. It must give the pooled mean when noise is negligible, survive one tiny budget or one absurd vector, and give
the same bits on any machine.

## Plain against variance-weighted

`python -m benchmarks.merge_accuracy`: 24 sites of Zipf size, nightly releases, real OpenDP noise, 3 runs. With uneven
budgets, every third site has a quarter of the epsilon and one has a hundredth. Held-out accuracy in percent:

| Epsilon | Budgets | Weighting | Week 1 | Week 4 | Week 8 | Week 12 | Range at 12 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No noise | | | 76.0 | 85.0 | 87.7 | 88.9 | |
| 8 | Equal | Variance | 76.0 | 85.0 | 87.7 | 89.0 | 89.0 to 89.0 |
| 8 | Equal | Plain | 76.0 | 85.0 | 87.7 | 88.8 | 88.8 to 88.9 |
| 8 | Uneven | Variance | 75.8 | 85.0 | 87.7 | 88.9 | 88.8 to 88.9 |
| 8 | Uneven | Plain | 69.6 | 74.7 | 79.2 | 80.7 | 79.1 to 82.6 |
| 1 | Equal | Variance | 75.4 | 83.3 | 86.5 | 88.0 | 87.6 to 88.2 |
| 1 | Equal | Plain | 73.2 | 82.3 | 85.4 | 86.8 | 85.9 to 88.1 |
| 1 | Uneven | Variance | 74.8 | 84.0 | 87.2 | 88.1 | 87.6 to 88.8 |
| 1 | Uneven | Plain | 58.7 | 59.0 | 60.9 | 61.3 | 57.1 to 68.8 |

Plain merging loses 8 points at epsilon 8 and 27 at epsilon 1 to the small budgets. Weighting also helps a little with equal
budgets, because a small site adds as much noise as a large one and less signal. Variance weighting is the default;
plain remains as `weighting = "plain"`. "Variance" includes clipping toward the median and shrinkage, whose separate
gains on this task were not measured.

## Options that were rejected by reasoning, and not built

| Option | Why not |
| --- | --- |
| Weight by 1 / sigma² | Ignores size: a site with no rows would count as much as the largest. |
| Weight by count / sigma² | Without noise, the site with the largest epsilon takes all the weight. The sampling term `count / dimension` restores the pooled mean. |
| Use the noised count in the weight as it is | A count that is pure noise raises its own weight whenever it is high, which inflates the denominator. The floor of 2 sigma makes such a weight nearly constant. |
| Coordinate-wise median as the result | Discards size and sigma, and most sites of a Zipf fleet are small and noisy. It serves only as the centre for clipping. |
| Cap each site's share of the weight | With one good site and two tiny budgets, a cap forces the noise in. Clipping toward the median leaves the good site alone, because the others' spread is large. |
| Exclude sites with a large sigma | They have paid for the release, and a weight near zero does the same job with no threshold. |
| Positive-part James-Stein shrinkage | Makes the step exactly zero in about half of the noisy weeks. A fixed prior from the clip norm is smooth. |

## A wrong guess

The first test expected a site with 30,000 times the others' sigma to move the mean by less than 0.001. It moved it by 0.016.
Because of the count floor, such a site's weighted noise does not tend to zero as its budget does; it tends to about one
privacy unit's worth, here 100 / 4,000. That is the price of not excluding it, and the test now states that bound.

## Reproducibility

`np.sum` is pairwise with a blocking that depends on layout, and `np.dot` depends on the BLAS kernel. The estimator uses
`np.add.accumulate`, whose order is its definition, and a test compares it with a Python loop. A pinned digest was the same with
NumPy's AVX2 and AVX-512 paths disabled. No second architecture was available. The model has no safetensors metadata.

Screening and combining are separate passes. The outlier threshold uses a median that includes the outlier, so a single
pass would let an excluded release influence the model, and the model could not be recomputed from the listed releases.

## The demo's task

With feature scales from 1 to 0.1 and a learning rate of 8, eight versions reached 79% of a possible 90.5%. Scales to 0.2 reached
86.9% at a rate of 16 and 88.2% at 24, and oscillated at 32. The demo uses 20.
