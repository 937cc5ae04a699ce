/* Distributions with rational probabilities, drawn exactly from uniform bits. */
#include "sampler.h"

uint64_t draw_uniform(RandomSource *source, uint64_t limit) {
    if (limit == 1) return 0;
    int bit_count = 64 - __builtin_clzll(limit - 1);
    uint64_t value;
    do value = draw_bits(source, bit_count);
    while (value >= limit);
    return value;
}

/* Compares a uniform real in [0, 1) with the fraction, one binary digit at a time. At the first digit that
 * differs, the real is the smaller one exactly if the fraction's digit is 1. */
bool draw_bernoulli(RandomSource *source, uint128 numerator, uint128 denominator) {
    if (numerator == denominator) return true;
    while (numerator != 0) {
        numerator *= 2;
        bool digit = numerator >= denominator;
        numerator -= digit ? denominator : 0;
        if (draw_bits(source, 1) != digit) return digit;
    }
    return false; /* Every further digit of the fraction is 0. */
}
