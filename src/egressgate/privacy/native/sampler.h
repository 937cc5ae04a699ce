/* An exact sampler of the discrete Gaussian, in three layers. Each calls only the layer below it, so that
 * tests/unit/privacy/enumerate_choices.c can replace a layer and enumerate every execution of those above.
 */
#ifndef EGRESSGATE_SAMPLER_H
#define EGRESSGATE_SAMPLER_H

#include <stdbool.h>
#include <stdint.h>

/* With these three limits, a sample is below 2^62 in magnitude and no intermediate value reaches 2^127. */
#define MAX_SIGMA (UINT64_C(1) << 50)
#define MAX_SIGMA_MULTIPLE 4096   /* The mass of the distribution beyond it is below exp(-8,000,000). */
#define MAX_BITS_PER_SAMPLE 65536 /* Uniform bits exceed it with a probability below 2^-256. */

__extension__ typedef unsigned __int128 uint128;
typedef struct RandomSource RandomSource;

/* module.c: returns `bit_count` uniform bits, for 1 <= bit_count <= 63. It does not return on a failure. */
uint64_t draw_bits(RandomSource *source, int bit_count);

/* rational.c: returns a uniform integer in [0, limit), for 1 <= limit <= 2^63. */
uint64_t draw_uniform(RandomSource *source, uint64_t limit);
/* rational.c: returns true with probability numerator / denominator <= 1, for denominator < 2^127. */
bool draw_bernoulli(RandomSource *source, uint128 numerator, uint128 denominator);

/* gaussian.c: one iteration of rejection sampling, for 1 <= sigma <= MAX_SIGMA. Returns whether it accepted
 * `*sample`. An accepted sample equals x with a probability proportional to exp(-x^2 / (2 sigma^2)). */
bool try_gaussian(RandomSource *source, uint64_t sigma, int64_t *sample);

#endif
