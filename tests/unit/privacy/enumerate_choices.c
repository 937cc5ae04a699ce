/* Enumerates the executions of the native sampler's own source, and prints the probability of each result.
 *
 *     enumerate_choices FUNCTION MIN_PROBABILITY_EXPONENT ARGUMENT...
 *
 * This file replaces the random source by a depth-first search over the choices that the sampler asks for. By
 * default a choice is one bit. With -DREPLACE_RATIONAL it is one call of rational.c, with that call's exact
 * probabilities, which reaches far less likely executions. An execution is abandoned as "unresolved" once its
 * probability is below 2^-MIN_PROBABILITY_EXPONENT.
 */
#include <math.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>

#include "sampler.h"

#define MAX_DEPTH 4096
#define MAX_RESULT 1024

static struct { uint64_t index, count; } path[MAX_DEPTH];
static int path_length, depth;
static long double probability, min_probability, unresolved_mass, rejected_mass, masses[2 * MAX_RESULT + 1];
static jmp_buf abandon_target;

/* Returns the current path's choice among `count` options, and extends the path if it ends here. */
static uint64_t choose_option(uint64_t count) {
    if (depth == path_length) {
        if (probability < min_probability || depth == MAX_DEPTH) longjmp(abandon_target, 1);
        path[path_length].index = 0;
        path[path_length++].count = count;
    }
    return path[depth++].index;
}

static uint64_t choose_uniformly(uint64_t count) {
    uint64_t index = choose_option(count);
    probability /= count;
    return index;
}

#ifdef REPLACE_RATIONAL
uint64_t draw_uniform(RandomSource *source, uint64_t limit) { return choose_uniformly(limit); }

bool draw_bernoulli(RandomSource *source, uint128 numerator, uint128 denominator) {
    if (numerator > denominator) abort();
    if (numerator == 0 || numerator == denominator) return numerator != 0;
    bool is_true = choose_option(2);
    probability *= (long double)(is_true ? numerator : denominator - numerator) / denominator;
    return is_true;
}
#else
uint64_t draw_bits(RandomSource *source, int bit_count) { return choose_uniformly(UINT64_C(1) << bit_count); }
#endif

static uint128 parse_integer(const char *text) {
    uint128 value = 0;
    while (*text) value = 10 * value + (*text++ - '0');
    return value;
}

static void run_path(char function, uint128 first, uint128 second) {
    int64_t result;
    depth = 0;
    probability = 1;
    if (setjmp(abandon_target) != 0) {
        unresolved_mass += probability;
        return;
    }
    if (function == 'u') result = draw_uniform(NULL, first);
    else if (function == 'b') result = draw_bernoulli(NULL, first, second);
    else if (!try_gaussian(NULL, first, &result)) {
        rejected_mass += probability;
        return;
    }
    if (llabs(result) > MAX_RESULT) abort();
    masses[result + MAX_RESULT] += probability;
}

int main(int argument_count, char **arguments) {
    min_probability = ldexpl(1, -atoi(arguments[2]));
    uint128 first = parse_integer(arguments[3]), second = argument_count > 4 ? parse_integer(arguments[4]) : 0;
    do {
        run_path(arguments[1][0], first, second);
        while (path_length > 0 && ++path[path_length - 1].index == path[path_length - 1].count) path_length--;
    } while (path_length > 0);

    /* 200 decimal places print a multiple of 2^-200 without rounding. */
    printf("unresolved %.200Lf\nrejected %.200Lf\n", unresolved_mass, rejected_mass);
    for (int result = -MAX_RESULT; result <= MAX_RESULT; result++)
        if (masses[result + MAX_RESULT] > 0) printf("%d %.200Lf\n", result, masses[result + MAX_RESULT]);
    return 0;
}
