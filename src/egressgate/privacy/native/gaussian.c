/* Algorithms 1 to 3 of Canonne, Kamath and Steinke, "The Discrete Gaussian for Differential Privacy" (2020),
 * https://arxiv.org/abs/2004.00010, for an integer sigma.
 *
 * The paper proposes from a discrete Laplace of scale t = floor(sigma) + 1. Any t > 0 gives the same
 * distribution, and t = sigma keeps every fraction within 128 bits. The proposal has a weight of
 * exp(-|x| / sigma), and is accepted with probability exp(-(|x| - sigma)^2 / (2 sigma^2)). The product of the
 * two is exp(-x^2 / (2 sigma^2)) times the constant exp(-1/2).
 */
#include "sampler.h"

/* Algorithm 1 for gamma = numerator / denominator <= 1: returns true with probability exp(-gamma). The first
 * k trials all succeed with probability gamma^k / k!, so the odd stopping indexes sum to that power series.
 * Each successful trial after the first consumes a bit, so MAX_BITS_PER_SAMPLE bounds `trial_index`. */
static bool draw_exp_of_fraction(RandomSource *source, uint128 numerator, uint128 denominator) {
    uint64_t trial_index = 1;
    while (draw_bernoulli(source, numerator, denominator * trial_index)) trial_index++;
    return trial_index % 2 == 1;
}

/* Algorithm 1 for any gamma >= 0, from exp(-gamma) = exp(-1) exp(-(gamma - 1)). */
static bool draw_exp(RandomSource *source, uint128 numerator, uint128 denominator) {
    for (; numerator > denominator; numerator -= denominator)
        if (!draw_exp_of_fraction(source, 1, 1)) return false;
    return draw_exp_of_fraction(source, numerator, denominator);
}

bool try_gaussian(RandomSource *source, uint64_t sigma, int64_t *sample) {
    /* Algorithm 2: magnitude = remainder + sigma * multiple has a weight of exp(-magnitude / sigma). */
    uint64_t remainder = draw_uniform(source, sigma), multiple = 0;
    if (!draw_exp_of_fraction(source, remainder, sigma)) return false;
    while (draw_exp_of_fraction(source, 1, 1))
        if (++multiple == MAX_SIGMA_MULTIPLE) return false;
    uint64_t magnitude = remainder + sigma * multiple;
    bool is_negative = draw_uniform(source, 2);
    if (is_negative && magnitude == 0) return false; /* Otherwise 0 would have twice its weight. */

    /* Algorithm 3. */
    uint128 distance = magnitude > sigma ? magnitude - sigma : sigma - magnitude;
    if (!draw_exp(source, distance * distance, (uint128)2 * sigma * sigma)) return false;
    *sample = is_negative ? -(int64_t)magnitude : (int64_t)magnitude;
    return true;
}
