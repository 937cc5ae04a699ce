/* `decide_group` and the selection of its samples, for processors without the kernel of _sampler_vaes.h. The
 * compiler's own AVX2 code takes three times as long (journal/site-cpu.md). */
#include <immintrin.h>

#define AVX2_TARGET __attribute__((target("avx2,popcnt")))
#define AVX2_LANE_COUNT 8
#define SPLAT(value) _mm256_set1_epi32(value)

/* By a mask of four 64-bit elements: the indexes of the set ones' halves, one in each hexadecimal digit. */
static const uint32_t COMPRESSION_INDEXES[16] = {
    0, 0x10, 0x32, 0x3210, 0x54, 0x5410, 0x5432, 0x543210,
    0x76, 0x7610, 0x7632, 0x763210, 0x7654, 0x765410, 0x765432, 0x76543210,
};

AVX2_TARGET static inline __m256i multiply_high_avx2(__m256i first, __m256i second) {
    __m256i even = _mm256_srli_epi64(_mm256_mul_epu32(first, second), 32);
    __m256i odd = _mm256_mul_epu32(_mm256_srli_epi64(first, 32), _mm256_srli_epi64(second, 32));
    return _mm256_blend_epi32(even, odd, 0xaa);
}

/* `estimate_probability` in each lane. */
AVX2_TARGET static inline __m256i estimate_avx2(Parameters parameters, __m256i block_indexes, __m256i blocks_q27) {
    __m256i root_q27 = _mm256_slli_epi32(multiply_high_avx2(blocks_q27, SPLAT(parameters.scale)), 1);
    __m256i exponent_q22 = _mm256_add_epi32(multiply_high_avx2(root_q27, root_q27), SPLAT(parameters.bias));
    exponent_q22 = _mm256_sub_epi32(exponent_q22, _mm256_slli_epi32(block_indexes, 22));
    /* The even and the odd lanes stay apart, each in the low half of 64 bits. */
    __m256i fractions = _mm256_slli_epi32(exponent_q22, 10), odd_fractions = _mm256_srli_epi64(fractions, 32);
    __m256i even = SPLAT(POWER_COEFFICIENTS[0]), odd = even;
    for (size_t index = 1; index < Py_ARRAY_LENGTH(POWER_COEFFICIENTS); index++) {
        __m256i coefficient = SPLAT(POWER_COEFFICIENTS[index]);
        even = _mm256_sub_epi32(coefficient, _mm256_srli_epi64(_mm256_mul_epu32(even, fractions), 32));
        odd = _mm256_sub_epi32(coefficient, _mm256_srli_epi64(_mm256_mul_epu32(odd, odd_fractions), 32));
    }
    __m256i power = _mm256_blend_epi32(even, _mm256_slli_epi64(odd, 32), 0xaa);
    return _mm256_srlv_epi32(power, _mm256_srli_epi32(exponent_q22, 22));
}

/* Returns the word `word_index` of eight proposals, given as their 24 words, each in the lane of its index modulo 8.
 * The proposals' order is 0, 1, 4, 5, 2, 3, 6, 7, which `interleave_words` undoes. */
AVX2_TARGET static inline __m256i order_words(__m256i words, int word_index) {
    __m256i first_words = _mm256_setr_epi32(0, 3, 12, 15, 6, 9, 18, 21);
    return _mm256_permutevar8x32_epi32(words, _mm256_add_epi32(first_words, SPLAT(word_index)));
}

/* Returns the 64-bit elements of the first or the last four proposals. */
AVX2_TARGET static inline __m256i interleave_words(__m256i low, __m256i high, int half) {
    return half ? _mm256_unpackhi_epi32(low, high) : _mm256_unpacklo_epi32(low, high);
}

/* Like `decide_proposals`, but it stops before a group of eight that has an undecided proposal, or may not fit. */
AVX2_TARGET static size_t decide_groups_avx2(Parameters parameters, const char *proposals, size_t proposal_count,
                                             char *output, size_t max_sample_count, size_t *sample_count) {
    __m256i offset_mask = _mm256_set1_epi64x((UINT64_C(1) << parameters.offset_bit_count) - 1);
    __m256i index_shift = _mm256_set1_epi64x(parameters.offset_bit_count);
    __m256i magnitude_shift = _mm256_set1_epi64x(59 - parameters.offset_bit_count), zeros = _mm256_setzero_si256();
    size_t decided_count = 0, accepted_count = 0;
    for (; proposal_count - decided_count >= AVX2_LANE_COUNT && max_sample_count - accepted_count >= AVX2_LANE_COUNT;
         decided_count += AVX2_LANE_COUNT) {
        const __m256i_u *words = (const __m256i_u *)(proposals + decided_count * PROPOSAL_SIZE_BYTES);
        __m256i first = _mm256_loadu_si256(words), second = _mm256_loadu_si256(words + 1);
        __m256i third = _mm256_loadu_si256(words + 2);
        __m256i low = order_words(_mm256_blend_epi32(_mm256_blend_epi32(first, second, 0x92), third, 0x24), 0);
        __m256i middle = order_words(_mm256_blend_epi32(_mm256_blend_epi32(first, second, 0x24), third, 0x49), 1);
        __m256i high = order_words(_mm256_blend_epi32(_mm256_blend_epi32(first, second, 0x49), third, 0x92), 2);

        __m256i uniform = _mm256_srli_epi32(middle, 20) | _mm256_slli_epi32(high & SPLAT(0xff), 12);
        __m256i sign_masks = _mm256_srai_epi32(_mm256_slli_epi32(middle, 12), 31);
        __m256i geometric = _mm256_srli_epi32(high, 8) | SPLAT(1 << GEOMETRIC_BIT_COUNT);
        /* The lowest set bit converts exactly, and its exponent is the count of trailing zeros. */
        __m256i lowest_bits = (__m256i)_mm256_cvtepi32_ps(geometric & _mm256_sub_epi32(zeros, geometric));
        __m256i block_indexes = _mm256_sub_epi32(_mm256_srli_epi32(lowest_bits, 23), SPLAT(127));

        __m256i values[2], magnitudes[2];
        for (int half = 0; half < 2; half++) {
            __m256i position = _mm256_sllv_epi64(interleave_words(block_indexes, zeros, half), index_shift) |
                               (interleave_words(low, middle, half) & offset_mask);
            __m256i sign_mask = interleave_words(sign_masks, sign_masks, half);
            magnitudes[half] = _mm256_sllv_epi64(_mm256_sub_epi64(position, sign_mask), magnitude_shift);
            values[half] = position ^ sign_mask;
        }
        __m256i blocks_q27 = (__m256i)_mm256_shuffle_ps((__m256)magnitudes[0], (__m256)magnitudes[1], 0xdd);
        __m256i threshold = _mm256_srli_epi32(estimate_avx2(parameters, block_indexes, blocks_q27), 9);
        __m256i distance = _mm256_sub_epi32(_mm256_add_epi32(uniform, SPLAT(1)), threshold);
        __m256i undecided = _mm256_cmpeq_epi32(_mm256_min_epu32(distance, SPLAT(2)), distance) |
                            _mm256_cmpeq_epi32(block_indexes, SPLAT(GEOMETRIC_BIT_COUNT));
        if (!_mm256_testz_si256(undecided, undecided)) break;

        __m256i accepted = _mm256_cmpgt_epi32(threshold, uniform);
        for (int half = 0; half < 2; half++) {
            int mask = _mm256_movemask_pd((__m256d)interleave_words(accepted, accepted, half));
            __m256i digit_shifts = _mm256_setr_epi32(0, 4, 8, 12, 16, 20, 24, 28);
            __m256i indexes = _mm256_srlv_epi32(SPLAT(COMPRESSION_INDEXES[mask]), digit_shifts);
            _mm256_storeu_si256((__m256i_u *)(output + accepted_count * sizeof(int64_t)),
                                _mm256_permutevar8x32_epi32(values[half], indexes));
            accepted_count += __builtin_popcount(mask);
        }
    }
    *sample_count = accepted_count;
    return decided_count;
}
